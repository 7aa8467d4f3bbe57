//! Takes recipes out of the manual's pages, so that tests run them as they are printed.

use std::{fs, path::Path, process::Command};

/// A page of Markdown, or a section of one. Its methods panic if the page lacks what a test asks for.
pub struct Page(String);

impl Page {
    /// `path` begins at the top of the repository, as in `docs/backup.md`.
    pub fn read(path: &str) -> Self {
        let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path);
        Self(fs::read_to_string(file).unwrap_or_else(|error| panic!("can't read {path}: {error}")))
    }

    /// The text under a heading such as `## Restore`, with its subsections.
    pub fn section(&self, heading: &str) -> Self {
        let depth = |line: &str| line.bytes().take_while(|byte| *byte == b'#').count();
        let mut lines = self.0.split_inclusive('\n');
        assert!(lines.any(|line| line.trim_end() == heading), "the page has no heading {heading:?}");
        let mut in_block = false;
        Self(String::from_iter(lines.take_while(|line| {
            in_block ^= line.trim_start().starts_with("```");
            in_block || !(1..=depth(heading)).contains(&depth(line))
        })))
    }

    /// Puts a test's own path, name or id in place of an example's.
    pub fn replace(&self, example: &str, actual: &str) -> Self {
        assert!(self.0.contains(example), "the page doesn't mention {example:?}");
        Self(self.0.replace(example, actual))
    }

    /// The language and the content of each fenced block.
    fn fenced(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.split("```").skip(1).step_by(2).filter_map(|block| block.split_once('\n'))
    }

    /// The fenced blocks of one language, such as `sh` or `toml`.
    pub fn blocks(&self, language: &str) -> Vec<&str> {
        self.fenced().filter(|block| block.0 == language).map(|block| block.1).collect()
    }

    /// The first fenced block that has these words.
    pub fn block_with(&self, words: &str) -> &str {
        let block = self.fenced().find(|block| block.1.contains(words));
        block.unwrap_or_else(|| panic!("no block on the page has {words:?}")).1
    }

    /// The first span of code outside the blocks that has these words.
    pub fn code_with(&self, words: &str) -> &str {
        let mut spans = self.0.split("```").step_by(2).flat_map(|prose| prose.split('`').skip(1).step_by(2));
        spans.find(|span| span.contains(words)).unwrap_or_else(|| panic!("no code on the page has {words:?}"))
    }

    /// The page's commands in order: all of each `sh` block, and the lines of `console` blocks that begin with `$`.
    ///
    /// A command that is marked `# refused` must exit with 1. After `cairn dev ... &`, the script waits until the
    /// cluster is ready, and it stops the cluster when it ends.
    pub fn script(&self) -> String {
        let commands = self.fenced().flat_map(|(language, block)| {
            block.lines().filter_map(move |line| match language {
                "sh" => Some(line),
                "console" => line.trim_start().strip_prefix("$ "),
                _ => None,
            })
        });
        commands.map(script_line).collect()
    }
}

fn script_line(line: &str) -> String {
    if let Some(command) = line.strip_suffix("# refused") {
        format!("code=0; {command} || code=$?; test $code = 1\n")
    } else if let Some((server, _)) = line.split_once(" &").filter(|_| line.starts_with("cairn dev ")) {
        format!(
            "{server} >server.out &\ntrap \"kill $!; wait\" EXIT\n\
             until grep -qs ^ready server.out; do kill -0 $!; sleep 0.1; done\ncat server.out\n"
        )
    } else {
        format!("{line}\n")
    }
}

/// A bash that runs `script` in `folder` and stops at the first failure. `cairn` is the program under test, with its
/// cache in `folder` and no credential.
pub fn shell(script: &str, folder: &Path) -> Command {
    let programs = Path::new(env!("CARGO_BIN_EXE_cairn")).with_file_name("");
    let mut shell = Command::new("bash");
    shell.args(["-euxc", script]).current_dir(folder);
    shell.env("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap_or_default()));
    shell.env("CAIRN_CACHE_DIR", folder.join("cache")).env_remove("CAIRN_CONFIG");
    shell
}
