//! Giving freed memory back to the system.

use std::time::Duration;

use cairn_env::Env;

/// Rare enough that a busy node loses little by faulting its buffers in again.
const TRIM_INTERVAL: Duration = Duration::from_secs(5);

/// glibc keeps what each thread has freed wherever something long-lived, such as an index filter, lies above
/// it. After consolidating or loading much of the index, that was over ten times what the node was using.
pub async fn keep_trimming(env: Env) {
    loop {
        tokio::time::sleep(TRIM_INTERVAL).await;
        env.blocking(trim).await;
    }
}

#[allow(unsafe_code)]
fn trim() {
    // SAFETY: it takes an integer, and locks each arena while it works on it.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}
