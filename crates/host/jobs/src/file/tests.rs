use super::parse;

#[test]
fn each_mistake_is_found_on_its_line() {
    let good = "\u{feff}[[job]]\r\nname = 'a'\r\npaths = ['/']\r\nbefore = '''\r\necho x\r\necho y'''\r\n";
    let text = parse(good, true).ok().unwrap()[0].before[0].text.clone();
    assert_eq!(text, "echo x\necho y");
    assert!(parse(include_str!("../../../../../packaging/etc/jobs.toml"), true).is_ok());
    for (wrong, problem) in [
        ("exlude = []", "unknown field `exlude`"),
        ("exclude = ['~/tmp']", "~/tmp"),
        ("exclude_file = ['list']", "whole path"),
        ("exclude_larger_than = 'big'", "write a size"),
        ("options = ['--limit-reed=1']", "--limit-reed"),
        ("options = ['--limit-read 1']", "one word"),
        ("options = ['--dry-run']", "must save something"),
        ("options = ['--force=no']", "takes no value"),
        ("options = ['--tag']", "needs a value"),
        ("options = ['--limit-read=1', '--limit-read=2']", "twice"),
        ("options = ['--force', '--trust-timestamps=/a']", "can't be used with"),
        ("after = 'if true; then :'", "syntax error"),
        ("after = ['true', 'echo (']", "`after` #2"),
        ("after = [1]", "a list of such commands"),
        ("[[job]]\nname = 'b'\ndump = 'x'\nsave_as = '/x'\none_file_system = true", "reads no files"),
        ("stop_at = '6pm'", "time of day"),
        ("hours = '22:00'", "22:00-06:00"),
        ("every = '7min'", "multiple of 5 minutes"),
        ("every = 'hourly'", "such as 15min, 1h"),
        ("for_each = ['x']", "`dump`"),
        ("after_snapshot = 'x'", "`snapshot = true`"),
        ("[[job]]\nname = 'a'\npaths = ['/b']", "same name"),
        ("[[job]]\nname = 'b'", "`paths` or `dump`"),
        ("[[job]]\nname = 'b'\ndump = 'x'", "`save_as`"),
    ] {
        let text = format!("{good}{wrong}\n");
        let (span, found) = parse(&text, true).expect_err(wrong);
        assert!(text[..span.start].matches('\n').count() == 6 && found.contains(problem), "{wrong}: {found}");
    }
}

#[test]
fn a_mistake_that_costs_only_its_job_fails_the_check_and_not_the_run() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("[a]"), "").unwrap();
    let job =
        |name, rest| format!("[[job]]\nname = 'a'\npaths = ['{}/{name}']\n{rest}", folder.path().display());
    assert!(parse(&job("[a]", ""), true).is_ok() && parse(&job("later", ""), true).is_ok());
    for (text, problem) in [(job("*", ""), "no wildcards"), (job("a", "after = 'fi'"), "syntax error")] {
        assert!(parse(&text, true).unwrap_err().1.contains(problem) && parse(&text, false).is_ok(), "{text}");
    }
}
