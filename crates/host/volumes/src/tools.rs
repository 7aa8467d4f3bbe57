//! Runs the programs of LVM, device-mapper and ZFS, and mounts what they have made.

use std::{
    fs::{self, File},
    io::{self, Read, Seek},
    os::unix::process::CommandExt,
    path::Path,
    process::{Command, Stdio},
};

use cairn_core::{Context, Result, ensure};
use cairn_source::mounts::Table;
use rustix::fs::{MemfdFlags, memfd_create};

/// Runs a program with its arguments, and returns what it printed.
pub fn run(words: &[&str]) -> Result<String> {
    run_under(&[], words, None)
}

/// Runs a program that freezes a volume for a moment, so that nothing that ends Cairn ends it too.
///
/// systemd kills all that is left of a unit once its main process has died, so the program gets a scope of its own.
/// Until it ends it holds a lock on `folder`, through its standard input, for [`wait_for_survivor`].
pub fn run_to_its_end(words: &[&str], folder: &Path) -> Result<String> {
    // Without the default dependencies, a scope can also begin while the machine shuts down.
    const SCOPE: &[&str] =
        &["systemd-run", "--scope", "--quiet", "--collect", "--property=DefaultDependencies=no", "--"];
    // This is the test that sd_booted(3) describes.
    let has_systemd = Path::new("/run/systemd/system").exists();
    run_under(if has_systemd { SCOPE } else { &[] }, words, lock(folder)?)
}

/// Waits for a program that a killed run has begun with [`run_to_its_end`].
pub fn wait_for_survivor(folder: &Path) -> Result<()> {
    lock(folder).map(drop)
}

/// The folder may be missing, since 0.4.0 made it after the snapshot. It isn't made here, as its volume may be frozen.
fn lock(folder: &Path) -> Result<Option<File>> {
    match File::open(folder).and_then(|open| open.lock().map(|()| open)) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        locked => locked.map(Some).context(|| format!("can't lock {folder:?}")),
    }
}

fn run_under(wrapper: &[&str], words: &[&str], input: Option<File>) -> Result<String> {
    let all = [wrapper, words].concat();
    let run = || -> io::Result<_> {
        // With pipes, the program would get SIGPIPE if Cairn died.
        let capture = || memfd_create("output", MemfdFlags::CLOEXEC).map(File::from);
        let (output, errors) = (capture()?, capture()?);
        let mut command = Command::new(all[0]);
        command.args(&all[1..]).env("LC_ALL", "C").env("LVM_SUPPRESS_FD_WARNINGS", "1");
        // In a group of its own, it doesn't get the terminal's Ctrl-C.
        command.stdin(Stdio::null()).process_group(0);
        let streams =
            [input.as_ref(), Some(&output), Some(&errors)].map(|file| file.map(std::os::fd::AsFd::as_fd));
        let status = cairn_sys::launcher::spawn(command, streams)?.wait()?;
        Ok((status, text_of(output)?, text_of(errors)?))
    };
    let (status, output, errors) = run().context(|| format!("can't run {}", all[0]))?;
    // The reason stays on the first line, which is all that a summary shows.
    let reason = Vec::from_iter(errors.split_whitespace()).join(" ");
    ensure!(status.success(), Io, "`{}` failed ({status}): {reason}", words.join(" "));
    Ok(output)
}

fn text_of(mut file: File) -> io::Result<String> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into())
}

pub fn mount(kind: &str, options: &str, source: &str, folder: &str) -> Result<()> {
    run(&["mount", "-t", kind, "-o", options, "--source", source, "--target", folder]).map(drop)
}

/// The device that is mounted there. The folder itself isn't touched, as a broken snapshot fails every call.
pub fn mounted_at(folder: &str) -> Option<u64> {
    Table::read().holding(folder.as_ref()).filter(|row| row.point == Path::new(folder)).map(|row| row.device)
}

/// Returns whether anything was mounted there.
pub fn unmount(folder: &str) -> Result<bool> {
    let is_mounted = mounted_at(folder).is_some();
    if is_mounted {
        run(&["umount", folder])?;
    }
    Ok(is_mounted)
}

/// Unmounts `folder` in all other mount namespaces. A container that began during the job has a copy of the mount,
/// which no `umount` here reaches. Removing the folder does, as mount_namespaces(7) describes.
///
/// The folder's volume must not be frozen. If this fails, the snapshot's removal names what is in its way.
pub fn unmount_elsewhere(folder: &str) {
    let _ = fs::remove_dir(folder).and_then(|()| fs::create_dir(folder));
}

#[test]
fn a_failure_has_the_programs_reason_on_its_first_line() {
    let script = "echo '  No room' >&2; echo '  in the group.' >&2; exit 5";
    let message = run(&["sh", "-c", script]).unwrap_err().message;
    assert!(message.ends_with("(exit status: 5): No room in the group."), "{message}");
}
