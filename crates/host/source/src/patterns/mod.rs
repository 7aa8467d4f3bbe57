//! Exclude patterns, as a tree with one step for each name in a path.
//!
//! Each folder of the walk carries the [`Progress`] that its path has made in that tree, so the cost of a name
//! depends neither on its depth nor on the number of patterns that can't match it.

mod glob;
mod syntax;
#[cfg(test)]
mod tests;

use std::{borrow::Cow, path::Path};

use aho_corasick::{AhoCorasick, AhoCorasickKind};
use cairn_core::{Context, Result, ensure, error};
use icu_properties::{CodePointSetData, props::DefaultIgnorableCodePoint};
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::glob::{normal_forms, without_case};
use self::{glob::Glob, syntax::Pattern};

/// Some 300 MB: a million patterns with three names each that no other has.
const MAX_STEPS: usize = 3_000_000;
/// Up to this many globs are quicker to try one by one than to look up.
const FEW_GLOBS: usize = 8;

/// Every node keeps a snapshot's record in memory, and with it the text of its patterns.
const MOST_RECORDED_BYTES: usize = 16 << 10;

/// A point in the tree of patterns. The root is 0.
type Step = u32;

pub struct Patterns {
    steps: Vec<Ending>,
    /// Where a name without wildcards leads, from each step that has it.
    literals: FxHashMap<Box<[u8]>, u32>,
    literal_steps: FxHashMap<(Step, u32), Step>,
    globs: FxHashMap<Step, Globs>,
    /// For the end of a folder's real path, the steps that the symlinks to it have reached.
    linked: FxHashMap<Step, Vec<Step>>,
    /// The steps that only end such a path. Thousands of links to one folder needn't reach each other's.
    dead_ends: FxHashSet<Step>,
    /// Whether the accents of patterns and names are composed before they meet. Decomposed, `é` would begin with `e`.
    composes: bool,
    /// As they were given, unless they are too many for a snapshot to record.
    pub(crate) texts: Option<Vec<String>>,
    /// A hash of them all.
    pub(crate) digest: u64,
}

#[derive(Clone, Copy, Default)]
struct Ending {
    /// The last patterns that end here, for files and for folders.
    rules: Rules,
    /// Where `**` leads from here. That step leads to itself.
    any_depth: Option<Step>,
}

/// For a file and for a folder: the number of the last pattern that matches, and whether it excludes.
#[derive(Clone, Copy, Default)]
pub struct Rules([(u32, bool); 2]);

/// The steps that a folder's path has reached.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Progress(Vec<Step>);

/// The names with wildcards that lead on from one step.
#[derive(Default)]
struct Globs {
    /// Those that are tried on every name.
    always: Vec<(Glob, Step)>,
    /// The others, under a piece of text that a name must contain.
    by_text: Option<Box<ByText>>,
}

struct ByText {
    texts: AhoCorasick,
    globs: Vec<Vec<(Glob, Step)>>,
}

impl Progress {
    /// If so, no pattern matches anything in that folder.
    pub fn is_over(&self) -> bool {
        self.0.is_empty()
    }
}

impl Rules {
    fn include(&mut self, Self([file, folder]): Self) {
        self.0 = [self.0[0].max(file), self.0[1].max(folder)];
    }

    pub fn exclude(self, is_folder: bool) -> bool {
        self.0[usize::from(is_folder)].1
    }
}

/// In a file, far more likely a comment or a space for the eye was meant. An exception would then keep nothing, and a
/// pattern that `protects` files would leave them open.
fn refuse_loose(line: &str, protects: bool) -> Result<()> {
    cairn_core::ensure!(
        !protects || !(line.starts_with(['"', '\'']) || line.contains(" #") || line.contains(" ; ")),
        Invalid,
        "the quote or comment in {line:?} would be part of the name; remove it, or put a backslash before the quote, # or ;"
    );
    cairn_core::ensure!(
        !protects || !line.trim_end().ends_with(',') || line.trim_end().ends_with("\\,"),
        Invalid,
        "the comma at the end of {line:?} would be part of the name; remove it, or put a backslash before it"
    );
    let is_loose =
        line.strip_prefix('!').is_some_and(|rest| rest.starts_with([' ', '\t']) || rest.contains(" #"));
    cairn_core::ensure!(
        !is_loose,
        Invalid,
        "the space or comment in {line:?} would be part of the name; remove it, or put a backslash before the space or #"
    );
    Ok(())
}

/// Nobody sees such a character, so the pattern would seem to protect what it doesn't match.
fn refuse_invisible(pattern: &str) -> Result<()> {
    let ignorable = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    let mut characters = pattern.trim_end().chars();
    while let Some(next) = characters.next() {
        ensure!(
            !(next.is_control() || next.is_whitespace() && next != ' ' || ignorable.contains(next)),
            Invalid,
            "{pattern:?} has the invisible character U+{:04X}; remove it, or put a backslash before it if the name has it too",
            u32::from(next)
        );
        if next == '\\' {
            characters.next();
        }
    }
    Ok(())
}

impl Patterns {
    /// The patterns in `files`, and then `patterns`. The last that matches a path decides.
    pub fn new(patterns: &[String], files: &[impl AsRef<Path>]) -> Result<Option<Self>> {
        Self::read(Builder::new(), patterns, files, false)
    }

    /// The same for a restore, where they protect files. So they match a name however its accents are encoded, and are read
    /// more strictly if the restore `deletes`.
    pub fn protecting(
        patterns: &[String],
        files: &[impl AsRef<Path>],
        deletes: bool,
    ) -> Result<Option<Self>> {
        let mut builder = Builder::new();
        builder.patterns.composes = true;
        Self::read(builder, patterns, files, deletes)
    }

    fn read(
        mut builder: Builder,
        patterns: &[String],
        files: &[impl AsRef<Path>],
        protects: bool,
    ) -> Result<Option<Self>> {
        if patterns.is_empty() && files.is_empty() {
            return Ok(None);
        }
        let mut add = |text: &str| {
            builder.add(text).and_then(|()| if protects { refuse_invisible(text) } else { Ok(()) })
        };
        for file in files.iter().map(AsRef::as_ref) {
            let text = std::fs::read_to_string(file)
                .context(|| format!("can't read the exclude file {file:?} as UTF-8 text"))?;
            for (number, line) in (1..).zip(text.lines().flat_map(|line| line.split('\r'))) {
                // Files that were joined with `cat` have a byte order mark at the start of each.
                let line = line.trim_start_matches('\u{feff}').trim_start();
                if !line.is_empty() && !line.starts_with('#') {
                    refuse_loose(line, protects)
                        .and_then(|()| add(line))
                        .context(|| format!("{file:?}, line {number}"))?;
                }
            }
        }
        patterns.iter().try_for_each(|pattern| add(pattern))?;
        builder.finish().map(Some)
    }

    /// Has what lies in the folder `real` match also as it is spelt through the symlink `named`. Both are counted from `/`.
    /// Returns whether that changed anything. If so, a link that was added earlier may gain by being added again.
    pub fn add_link<'a>(
        &mut self,
        named: impl Iterator<Item = &'a [u8]>,
        real: impl Iterator<Item = &'a [u8]>,
    ) -> bool {
        let (Progress(mut reached), count) = (self.reach(named), self.steps.len());
        let end = real.fold(0, |from, name| {
            let to = self.literal_step(from, &self.spelt(name));
            self.dead_ends.remove(&from);
            self.dead_ends.extend((to as usize >= count).then_some(to));
            to
        });
        let linked = self.linked.entry(end).or_default();
        reached.retain(|step| *step != end && !self.dead_ends.contains(step) && !linked.contains(step));
        linked.extend(&reached);
        !reached.is_empty() || self.steps.len() > count
    }

    /// The same patterns, for names that are given [`without_case`]. A pattern with `!` may have missed a name's true spelling.
    pub fn without_case(&self, heeds_exceptions: bool) -> Result<Self> {
        // A step has a higher number than the one that leads to it.
        let mut ways = vec![None; self.steps.len()];
        let names = FxHashMap::from_iter(self.literals.iter().map(|(name, number)| (number, name)));
        for ((from, literal), &to) in &self.literal_steps {
            ways[to as usize] = Some((*from, Glob::of_text(without_case(names[literal]))));
        }
        for (&from, Globs { always, by_text }) in &self.globs {
            for (glob, to) in always.iter().chain(by_text.iter().flat_map(|it| it.globs.iter().flatten())) {
                ways[*to as usize] = Some((from, glob.without_case()));
            }
        }
        let (mut builder, mut twins) = (Builder::new(), Vec::<Step>::new());
        for (step, Ending { rules, any_depth }) in self.steps.iter().enumerate() {
            if let Some(to) = any_depth.filter(|&to| to as usize != step) {
                ways[to as usize] = Some((step as Step, Glob::any_depth()));
            }
            let twin = ways[step].take().map_or(0, |(from, name)| builder.step(twins[from as usize], name));
            let rules =
                rules.0.map(|rule| if heeds_exceptions || rule.1 { rule } else { Default::default() });
            builder.patterns.steps[twin as usize].rules.include(Rules(rules));
            twins.push(twin);
        }
        for (&end, reached) in &self.linked {
            let linked = builder.patterns.linked.entry(twins[end as usize]).or_default();
            linked.extend(reached.iter().map(|&step| twins[step as usize]));
        }
        builder.finish()
    }

    fn literal_step(&mut self, from: Step, name: &[u8]) -> Step {
        let (new, count) = (self.steps.len() as Step, self.literals.len() as u32);
        let literal = *self.literals.entry(name.into()).or_insert(count);
        let next = *self.literal_steps.entry((from, literal)).or_insert(new);
        self.steps.extend((next == new).then(Ending::default));
        next
    }

    /// That of `/`.
    pub fn start(&self) -> Progress {
        Progress(self.reached_with(0).collect())
    }

    /// All that a path has reached, once it has reached `step`.
    fn reached_with(&self, step: Step) -> impl Iterator<Item = Step> {
        let linked = self.linked.get(&step).into_iter().flatten().copied();
        [step].into_iter().chain(self.steps[step as usize].any_depth).chain(linked)
    }

    pub fn rules(&self, folder: &Progress, name: &[u8]) -> Rules {
        let mut last = Rules::default();
        self.follow(folder, name, |step| last.include(self.steps[step as usize].rules));
        last
    }

    /// That of the folder called `name`.
    pub fn enter(&self, above: &Progress, name: &[u8]) -> Progress {
        let any_depth = |step: Step| self.steps[step as usize].any_depth;
        let mut reached: Vec<_> =
            above.0.iter().copied().filter(|&step| any_depth(step) == Some(step)).collect();
        self.follow(above, name, |step| reached.extend(self.reached_with(step)));
        reached.sort_unstable();
        reached.dedup();
        Progress(reached)
    }

    /// That of the folder that these names lead to from `/`.
    pub fn reach<'a>(&self, names: impl Iterator<Item = &'a [u8]>) -> Progress {
        names.fold(self.start(), |above, name| self.enter(&above, name))
    }

    /// A name as the patterns spell it.
    fn spelt<'a>(&self, name: &'a [u8]) -> Cow<'a, [u8]> {
        match self.composes.then(|| str::from_utf8(name).map(glob::composed)) {
            Some(Ok(Cow::Owned(text))) => text.into_bytes().into(),
            _ => name.into(),
        }
    }

    /// It may visit a step twice.
    fn follow(&self, from: &Progress, name: &[u8], mut visit: impl FnMut(Step)) {
        let name = &*self.spelt(name);
        let literal = self.literals.get(name);
        for &step in &from.0 {
            if let Some(&next) = literal.and_then(|&literal| self.literal_steps.get(&(step, literal))) {
                visit(next);
            }
            let Some(Globs { always, by_text }) = self.globs.get(&step) else { continue };
            let likely = by_text.iter().flat_map(|by_text| {
                by_text.texts.find_overlapping_iter(name).flat_map(|found| &by_text.globs[found.pattern()])
            });
            always
                .iter()
                .chain(likely)
                .filter(|(glob, _)| glob.matches(name))
                .for_each(|&(_, next)| visit(next));
        }
    }
}

struct Builder {
    patterns: Patterns,
    glob_steps: FxHashMap<(Step, Glob), Step>,
    count: u32,
    text_bytes: usize,
}

impl Builder {
    fn new() -> Self {
        let (literals, literal_steps, globs, linked, dead_ends, glob_steps) = Default::default();
        let patterns = Patterns {
            steps: vec![Ending::default()],
            literals,
            literal_steps,
            globs,
            linked,
            dead_ends,
            composes: false,
            texts: Some(Vec::new()),
            digest: 0,
        };
        Self { patterns, glob_steps, count: 0, text_bytes: 0 }
    }

    fn add(&mut self, text: &str) -> Result<()> {
        let shown: String = text.chars().take(200).collect();
        let parsed = syntax::parse(text);
        let parsed = parsed.map_err(|cause| error!(Invalid, "bad exclude pattern {shown:?}: {cause}"))?;
        self.count += 1;
        self.patterns.digest = crate::trust::volume::hash((self.patterns.digest, text));
        self.text_bytes += text.len() + 1;
        match &mut self.patterns.texts {
            Some(texts) if self.text_bytes <= MOST_RECORDED_BYTES => texts.push(text.into()),
            texts => *texts = None,
        }
        for Pattern { names, is_negated, is_for_folders } in parsed {
            let end = names.into_iter().fold(0, |from, name| self.step(from, name));
            let rules = &mut self.patterns.steps[end as usize].rules.0;
            rules[usize::from(is_for_folders)..].fill((self.count, !is_negated));
            ensure!(
                self.patterns.steps.len() <= MAX_STEPS,
                Invalid,
                "the exclude patterns hold more than {MAX_STEPS} names; exclude whole folders, or use wildcards"
            );
        }
        Ok(())
    }

    fn step(&mut self, from: Step, name: Glob) -> Step {
        let name = if self.patterns.composes { name.composed() } else { name };
        if let Some(text) = name.literal() {
            return self.patterns.literal_step(from, text.as_bytes());
        }
        let steps = &mut self.patterns.steps;
        let (new, is_any_depth) = (steps.len() as Step, name.is_any_depth());
        let next = match is_any_depth {
            true => *steps[from as usize].any_depth.get_or_insert(new),
            false => *self.glob_steps.entry((from, name)).or_insert(new),
        };
        if next == new {
            steps.push(Ending { any_depth: is_any_depth.then_some(new), ..Ending::default() });
        }
        next
    }

    fn finish(mut self) -> Result<Patterns> {
        for ((from, glob), to) in self.glob_steps {
            let always = &mut self.patterns.globs.entry(from).or_default().always;
            // Most steps have one glob, and a vector would make room for four.
            always.reserve_exact(usize::from(always.is_empty()));
            always.push((glob, to));
        }
        let mut crowded = self.patterns.globs.values_mut().filter(|globs| globs.always.len() > FEW_GLOBS);
        crowded.try_for_each(Globs::index)?;
        Ok(self.patterns)
    }
}

impl Globs {
    /// Files each glob under the piece of its text that the fewest others share.
    fn index(&mut self) -> Result<()> {
        let mut uses = FxHashMap::<String, usize>::default();
        for text in self.always.iter().flat_map(|(glob, _)| glob.texts()) {
            *uses.entry(text.into()).or_default() += 1;
        }
        let mut filed = FxHashMap::<String, Vec<_>>::default();
        for (glob, to) in std::mem::take(&mut self.always) {
            let rarest = glob.texts().min_by_key(|&text| (uses[text], usize::MAX - text.len()));
            rarest.map_or(&mut self.always, |text| filed.entry(text.into()).or_default()).push((glob, to));
        }
        let (texts, globs): (Vec<_>, Vec<_>) = filed.into_iter().unzip();
        let texts = AhoCorasick::builder().kind(Some(AhoCorasickKind::ContiguousNFA)).build(texts);
        let texts = texts.map_err(|cause| error!(Invalid, "can't use the exclude patterns: {cause}"))?;
        self.by_text = Some(Box::new(ByText { texts, globs }));
        Ok(())
    }
}
