//! Settings for the C library's allocator.

/// Enough that threads seldom wait for one another.
const MAX_ARENAS: usize = 8;

/// Has all threads share a few arenas. Call it before any thread starts.
///
/// glibc otherwise gives each thread its own, which keeps the most that the thread ever held. Reading a snapshot
/// passes buffers among many threads, and peaks at twice the memory that way.
#[allow(unsafe_code)]
pub fn share_arenas(cores: usize) {
    let arenas = cores.clamp(2, MAX_ARENAS);
    // SAFETY: it takes two integers, and no other thread is allocating.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, arenas as i32)
    };
}
