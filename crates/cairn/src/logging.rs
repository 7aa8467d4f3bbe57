//! Logs, and a command's one failure message. Both go to standard error.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use cairn_core::{Error, ErrorCode};
use serde_json::json;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::{filter::Targets, layer::SubscriberExt, util::SubscriberInitExt};

use crate::output;

/// Whether `--json` was given.
static PRINTS_CODES: AtomicBool = AtomicBool::new(false);

#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Global options")]
pub struct Options {
    /// off, error, warn, info or debug [default: info for a node, otherwise warn]
    #[arg(long, global = true, env = "CAIRN_LOG", value_name = "LEVEL")]
    log_level: Option<LevelFilter>,
    /// How to write logs
    #[arg(long, global = true, env = "CAIRN_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: Format,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Options {
    pub fn start(&self, is_server: bool, prints_json: bool) {
        PRINTS_CODES.store(prints_json, Relaxed);
        let level = self.log_level.unwrap_or(if is_server { LevelFilter::INFO } else { LevelFilter::WARN });
        // What libraries log may hold a request to S3, or its refusal, and so a secret.
        let own = Targets::new().with_target("cairn", level);
        let logs = tracing_subscriber::fmt().with_max_level(level).log_internal_errors(false);
        let logs = logs.with_ansi(false).with_writer(std::io::stderr);
        output::NOTES_ARE_JSON.store(self.log_format == Format::Json, Relaxed);
        if self.log_format == Format::Text {
            // The usual hook writes past the lock that `silence_other_threads` takes.
            let usual = std::panic::take_hook();
            std::panic::set_hook(Box::new(move |panic| {
                let _turn = std::io::stderr().lock();
                usual(panic)
            }));
        }
        match self.log_format {
            Format::Json => {
                std::panic::set_hook(Box::new(|panic| output::note_as("ERROR", &panic.to_string())));
                logs.json().flatten_event(true).finish().with(own).init()
            }
            Format::Text if is_server => logs.finish().with(own).init(),
            Format::Text => logs.without_time().with_target(false).finish().with(own).init(),
        }
    }
}

/// Keeps standard error for this thread until the process ends, so that nothing follows a command's last line. A command
/// doesn't wait for threads that may be stuck on a disk, and those may still have something to say.
pub fn silence_other_threads() {
    std::mem::forget(std::io::stderr().lock());
}

pub fn report_failure(error: &Error) {
    let text = format!("error: {}", output::escape(&error.message));
    if !output::NOTES_ARE_JSON.load(Relaxed) {
        output::note(&text);
        if PRINTS_CODES.load(Relaxed) {
            note_code(error.code, &error.message);
        }
    } else if tracing::enabled!(tracing::Level::ERROR) {
        tracing::error!(kind = ?error.kind, code = error.code.name(), "{error}");
    } else {
        output::note_in_json("ERROR", Some(error.code), &text);
    }
}

/// It goes to standard error, as standard output may hold a result or a file's content already.
fn note_code(code: ErrorCode, message: &str) {
    output::note(&json!({ "error": { "code": code, "message": message } }).to_string());
}

/// Exits as clap does, but keeps to JSON if that was asked for. A command line that doesn't parse is searched by hand.
pub fn refuse_usage(error: clap::Error) -> ! {
    let words = Vec::from_iter(std::env::args_os().take_while(|word| word != "--"));
    let given = words.iter().enumerate().find_map(|(at, word)| {
        match word.to_str()?.strip_prefix("--log-format")? {
            "" => words.get(at + 1).cloned(),
            rest => rest.strip_prefix('=').map(Into::into),
        }
    });
    let logs_json = given.or(std::env::var_os("CAIRN_LOG_FORMAT")).is_some_and(|format| format == "json");
    if error.use_stderr() && logs_json {
        output::note_in_json("ERROR", Some(ErrorCode::Usage), error.to_string().trim_end());
    } else {
        let _ = error.print();
        if error.use_stderr() && words.iter().any(|word| word == "--json") {
            note_code(ErrorCode::Usage, error.to_string().trim_end());
        }
    }
    std::process::exit(error.exit_code())
}

#[test]
fn no_other_thread_speaks_after_a_commands_error() -> std::io::Result<()> {
    const IS_CHILD: &str = "CAIRN_TEST_LAST_LINE";
    if std::env::var_os(IS_CHILD).is_none() {
        let mut child = std::process::Command::new(std::env::current_exe()?);
        child.args(["--nocapture", "no_other_thread_speaks_after_a_commands_error"]).env(IS_CHILD, "1");
        let said = String::from_utf8_lossy(&child.output()?.stderr).into_owned();
        let last = r#"{"error":{"code":"invalid","message":"stopped"}}"#;
        assert_eq!(said, format!("error: stopped\n{last}\n"));
        return Ok(());
    }
    Options { log_level: None, log_format: Format::Text }.start(false, true);
    silence_other_threads();
    report_failure(&cairn_core::error!(Invalid, "stopped"));
    for speak in [|| output::note("a note"), || tracing::warn!("a warning"), || panic!("a panic")] {
        let (tell, told) = std::sync::mpsc::channel();
        let thread = std::thread::spawn(move || {
            tell.send(std::fs::canonicalize("/proc/thread-self")).unwrap();
            speak()
        });
        let stat = told.recv().unwrap()?.join("stat");
        let waits = || std::fs::read_to_string(&stat).is_ok_and(|stat| stat.contains(") S "));
        while !thread.is_finished() && !waits() {
            std::thread::yield_now();
        }
    }
    std::process::exit(1)
}
