//! Plays the hypervisor: saves a running process's memory and registers, and later puts them back.
//!
//! The kernel's side of the process can't go back. So the same threads must be there, each saved in a system call,
//! and the memory must still be mapped. Its connections break, as they would in a virtual machine.

#![allow(unsafe_code)]

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    thread::{self, sleep},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};

const PAGE_BYTES: usize = 4096;
/// A thread stops only once it is out of the kernel, which may take as long as a sync.
const STOP_PATIENCE: Duration = Duration::from_secs(2);
/// Keeps glibc from unmapping what the process frees.
pub const KEEP_MAPPED: [(&str, &str); 2] =
    [("MALLOC_MMAP_MAX_", "0"), ("MALLOC_TRIM_THRESHOLD_", "1000000000")];

/// `user_regs_struct` of x86-64, and the places in it of `rax` and `orig_rax`.
type Registers = [i64; 27];
const CALL_RESULT: usize = 10;
const CALL_NUMBER: usize = 15;

pub struct Image {
    pid: i32,
    threads: BTreeMap<i32, Registers>,
    pages: BTreeMap<u64, Vec<u8>>,
}

impl Image {
    pub fn save(pid: i32) -> Result<Self> {
        ensure!(std::env::consts::ARCH == "x86_64", "only an x86-64 process can be rewound");
        while_stopped(pid, |threads| {
            ensure!(threads.values().all(|registers| registers[CALL_NUMBER] >= 0), "a thread was computing");
            let (memory, mut pages) = (File::open(format!("/proc/{pid}/mem"))?, BTreeMap::new());
            for address in pages_in_use(pid)? {
                memory.read_exact_at(pages.entry(address).or_insert(vec![0; PAGE_BYTES]), address)?;
            }
            Ok(Self { pid, threads: threads.clone(), pages })
        })
    }

    /// After an error the process may be half way back, and is fit only to be killed.
    pub fn put_back(&self) -> Result<()> {
        while_stopped(self.pid, |threads| {
            ensure!(threads.keys().eq(self.threads.keys()), "it has other threads now");
            let mappings = writable_mappings(self.pid)?;
            let is_mapped = |address| mappings.iter().any(|mapping| mapping.contains(address));
            ensure!(self.pages.keys().all(is_mapped), "it has unmapped some memory");
            let memory = File::options().write(true).open(format!("/proc/{}/mem", self.pid))?;
            for address in pages_in_use(self.pid)?.into_iter().filter(|at| !self.pages.contains_key(at)) {
                memory.write_all_at(&[0; PAGE_BYTES], address)?;
            }
            self.pages.iter().try_for_each(|(&address, page)| memory.write_all_at(page, address))?;
            for (&thread, &(mut registers)) in &self.threads {
                // Each thread finds that its call was interrupted.
                (registers[CALL_RESULT], registers[CALL_NUMBER]) = (-i64::from(libc::EINTR), -1);
                trace(thread, Request::SetRegisters(&mut registers))?;
            }
            Ok(())
        })
    }
}

/// The tracer is a thread of its own, because its end lets go even of threads that have died or never stopped.
fn while_stopped<T: Send>(
    pid: i32,
    job: impl FnOnce(&BTreeMap<i32, Registers>) -> Result<T> + Send,
) -> Result<T> {
    let tracer = || {
        let mut threads = BTreeMap::new();
        let outcome = stop_threads(pid, &mut threads).and_then(|()| job(&threads));
        threads.keys().for_each(|&thread| _ = trace(thread, Request::Detach));
        outcome
    };
    thread::scope(|scope| scope.spawn(tracer).join().expect("the tracer panicked"))
}

fn stop_threads(pid: i32, stopped: &mut BTreeMap<i32, Registers>) -> Result<()> {
    // A thread that still runs may start another.
    while let Some(thread) = list_threads(pid)?.into_iter().find(|thread| !stopped.contains_key(thread)) {
        trace(thread, Request::Seize).context("ptrace was refused")?;
        trace(thread, Request::Interrupt)?;
        let (started, mut registers) = (Instant::now(), Registers::default());
        while trace(thread, Request::GetRegisters(&mut registers)).is_err() {
            ensure!(started.elapsed() < STOP_PATIENCE, "a thread didn't stop");
            sleep(Duration::from_millis(1));
        }
        stopped.insert(thread, registers);
    }
    Ok(())
}

fn list_threads(pid: i32) -> Result<Vec<i32>> {
    let entries = fs::read_dir(format!("/proc/{pid}/task"))?;
    entries.map(|entry| Ok(entry?.file_name().to_string_lossy().parse()?)).collect()
}

fn writable_mappings(pid: i32) -> Result<Vec<Range<u64>>> {
    let parse = |line: &str| {
        let (low, high) = line.split_once(" rw-p ")?.0.split_once('-')?;
        Some(u64::from_str_radix(low, 16).ok()?..u64::from_str_radix(high, 16).ok()?)
    };
    Ok(fs::read_to_string(format!("/proc/{pid}/maps"))?.lines().filter_map(parse).collect())
}

/// The addresses of the writable pages that are in memory or in swap, which an entry's top two bits tell.
fn pages_in_use(pid: i32) -> Result<BTreeSet<u64>> {
    let (table, mut pages) = (File::open(format!("/proc/{pid}/pagemap"))?, BTreeSet::new());
    for mapping in writable_mappings(pid)? {
        let addresses = mapping.clone().step_by(PAGE_BYTES);
        let mut entries = vec![0; addresses.clone().count() * size_of::<u64>()];
        table.read_exact_at(&mut entries, mapping.start / PAGE_BYTES as u64 * size_of::<u64>() as u64)?;
        let is_in_use = entries.chunks(size_of::<u64>()).map(|entry| entry[7] >> 6 != 0);
        pages
            .extend(addresses.zip(is_in_use).filter_map(|(address, is_in_use)| is_in_use.then_some(address)));
    }
    Ok(pages)
}

enum Request<'a> {
    Seize,
    Interrupt,
    Detach,
    GetRegisters(&'a mut Registers),
    SetRegisters(&'a mut Registers),
}

fn trace(thread: i32, request: Request) -> io::Result<()> {
    let (request, registers) = match request {
        Request::Seize => (libc::PTRACE_SEIZE, None),
        Request::Interrupt => (libc::PTRACE_INTERRUPT, None),
        Request::Detach => (libc::PTRACE_DETACH, None),
        Request::GetRegisters(registers) => (libc::PTRACE_GETREGSET, Some(registers)),
        Request::SetRegisters(registers) => (libc::PTRACE_SETREGSET, Some(registers)),
    };
    let mut buffer = registers
        .map(|all| libc::iovec { iov_base: all.as_mut_ptr().cast(), iov_len: size_of::<Registers>() });
    let set = if buffer.is_some() { libc::NT_PRSTATUS as usize } else { 0 };
    let buffer = buffer.as_mut().map_or(std::ptr::null_mut(), std::ptr::from_mut);
    // SAFETY: of our own memory the kernel touches only the `iovec` and the registers that it describes.
    if unsafe { libc::ptrace(request, thread, set, buffer) } < 0 {
        Err(io::Error::last_os_error())
    } else {
        Ok(())
    }
}
