//! What a scan costs a backup, and what the journal costs the host's own programs.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use cairn_changes::Sources;
use cairn_judge::{Job, Watcher};
use rustix::{
    fs::Advice,
    time::{ClockId, clock_gettime},
};

#[derive(clap::Args)]
pub struct Scan {
    folder: PathBuf,
    /// The device that the folder lies on
    device: PathBuf,
    #[arg(long, default_value_t = 4)]
    times: usize,
}

#[derive(clap::Args)]
pub struct Load {
    /// An empty folder on a scratch volume
    folder: PathBuf,
    /// How often each load runs without and with the journal, in turns
    #[arg(long, default_value_t = 21)]
    pairs: usize,
    /// The deliveries or transactions in each run
    #[arg(long, default_value_t = 2000)]
    steps: u64,
}

fn seconds(clock: ClockId) -> f64 {
    Duration::try_from(clock_gettime(clock)).unwrap().as_secs_f64()
}

fn peak_memory() -> String {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim().into()
}

pub fn scan(args: Scan) {
    let state = tempfile::tempdir().unwrap();
    let mut job = Job::new(&Sources::new(state.path(), Duration::ZERO).asking("".as_ref()), &args.folder);
    for _ in 0..args.times {
        rustix::fs::fadvise(File::open(&args.device).unwrap(), 0, None, Advice::DontNeed).unwrap();
        let (start, used) = (Instant::now(), seconds(ClockId::ProcessCPUTime));
        let changes = job.back_up();
        let (wall, used) = (start.elapsed().as_secs_f64(), seconds(ClockId::ProcessCPUTime) - used);
        println!(
            "{wall:.2} s, {used:.2} processor s, {} MB read, {}: {changes}",
            changes.read_bytes / 1_000_000,
            peak_memory()
        );
    }
}

/// A message is delivered to a Maildir, and then read and marked as seen. One that is 500 messages older is deleted.
fn mail(folder: &Path, step: u64) -> io::Result<()> {
    let [draft, new, seen] = ["tmp", "new", "cur"].map(|part| folder.join(part).join(step.to_string()));
    let mut file = File::create_new(&draft)?;
    file.write_all(&[b'm'; 6000]).and_then(|()| file.sync_all())?;
    fs::rename(draft, &new).and_then(|()| File::open(folder.join("new"))?.sync_all())?;
    fs::read(&new).and_then(|_| fs::rename(new, seen))?;
    step.checked_sub(500).map_or(Ok(()), |old| fs::remove_file(folder.join("cur").join(old.to_string())))
}

/// A transaction reads and writes four pages of a table, and syncs its record in a ring. Every hundredth syncs the table.
fn database([table, log]: &[File; 2], step: u64) -> io::Result<()> {
    let (mut page, mut rng) = ([0; 8192], fastrand::Rng::with_seed(step));
    for offset in [(); 4].map(|()| rng.u64(..4096) * 8192) {
        table.read_exact_at(&mut page, offset).and_then(|()| table.write_all_at(&page, offset))?;
    }
    log.write_all_at(&page, step % 4096 * 8192).and_then(|()| log.sync_data())?;
    if step.is_multiple_of(100) { table.sync_data() } else { Ok(()) }
}

pub fn load(args: Load) {
    ["tmp", "new", "cur"].into_iter().try_for_each(|part| fs::create_dir(args.folder.join(part))).unwrap();
    let files = ["table", "log"].map(|name| {
        let mut file = File::create_new(args.folder.join(name)).unwrap();
        (0..4096).try_for_each(|_| file.write_all(&[1; 8192])).and_then(|()| file.sync_all()).unwrap();
        file
    });
    let mut watcher = Watcher::start(&[&args.folder]).expect("the kernel has tracefs");
    compare("mail", &args, &mut watcher, |step| mail(&args.folder, step));
    compare("database", &args, &mut watcher, |step| database(&files, step));
    println!("the process's memory, without the kernel's buffers: {}", peak_memory());
}

fn compare(name: &str, args: &Load, watcher: &mut Watcher, step: impl Fn(u64) -> io::Result<()>) {
    let mut steps = 0..;
    let mut run = |has_journal: bool| {
        if has_journal {
            watcher.restart()
        } else {
            watcher.stop()
        }
        let clocks = || [ClockId::Monotonic, ClockId::ThreadCPUTime, ClockId::ProcessCPUTime].map(seconds);
        let before = clocks();
        steps.by_ref().take(args.steps as usize).try_for_each(&step).unwrap();
        let after = clocks();
        let [wall, own, all] =
            [0, 1, 2].map(|clock| (after[clock] - before[clock]) * 1e6 / args.steps as f64);
        [wall, own, all - own]
    };
    let pairs = Vec::from_iter((0..args.pairs).map(|_| [false, true].map(&mut run)));
    let quartiles = |of: &dyn Fn(&[[f64; 3]; 2]) -> f64| {
        let mut values = Vec::from_iter(pairs.iter().map(of));
        values.sort_by(f64::total_cmp);
        let [low, median, high] = [1, 2, 3].map(|quarter| values[quarter * (values.len() - 1) / 4]);
        format!("{median:.1} ({low:.1} to {high:.1})")
    };
    println!("{name}, in µs a step, as the median and quartiles:");
    for (clock, label) in
        ["wall time", "the program's processor time", "the service's"].into_iter().enumerate()
    {
        let added = quartiles(&|[without, with]| with[clock] - without[clock]);
        println!(
            "  {label}: {} without the journal, which adds {added}",
            quartiles(&|[without, _]| without[clock])
        );
    }
}
