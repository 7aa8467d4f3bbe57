//! Finds the commands of a script whose failure nothing would see.
//!
//! Bash applies neither `-e` nor the `ERR` trap to a command that is tested: one left of `&&` or `||`, after `!`, or in the
//! condition of an `if` or a loop. That holds for all the commands inside it too, down through groups and functions. Such a
//! command's failure is seen only if its status is the one that is tested, or becomes the status of the script.
//!
//! Where bash drops a shell's status, or a trap could replace it unwatched, only what is [known to be safe](super::safe) passes.
//!
//! The parser only looks. What it misreads can cost a warning, but never changes what runs.

use std::{collections::BTreeMap, fmt};

use brush_parser::{
    Parser, ParserOptions,
    ast::{
        AndOr, AndOrList, Command, CommandPrefixOrSuffixItem as Item, CompoundCommand, CompoundList,
        CompoundListItem, ExtendedTestExpr, FunctionBody, IoFileRedirectTarget, IoRedirect, Pipeline,
        ProcessSubstitutionKind, RedirectList, SeparatorOperator, SimpleCommand, SourceLocation, Word,
    },
    word::{self, WordPiece, WordPieceWithSource},
};

use super::safe::Judge;

/// The parser's stack grows with the depth of a script, and for `case` its time doubles with each level.
const MOST_DEPTH: usize = 14;
/// Without a substitution or a redirection, these do no work that could fail.
const INFALLIBLE: [&str; 6] = [":", "true", "local", "break", "continue", "return"];

/// Why a command's failure goes unseen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    LeftOfAnd,
    Tested,
    Negated,
    Background,
    /// The trap doesn't run if a subshell ends with `exit`, a signal or an error of bash's own.
    DroppedStatus,
    TrapReplaced,
    UnwatchedTrap,
    OptionOff,
    Arithmetic,
    Unparsed,
    ProcessSubstitution,
    FileSubstitution,
    RedirectedGroup,
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::LeftOfAnd => "as bash goes on after a failure left of `&&`; give each command a line of its own, or write `if`",
            Self::Tested => "as bash sees only the last status of what `if`, `while` or `||` tests; run it before the test",
            Self::Negated => "as bash goes on after a command with `!`; write `if`",
            Self::Background => "as bash doesn't look at how a command in the background ends; run it in the foreground",
            Self::DroppedStatus => "as bash drops the status of this substitution; assign it to a variable first",
            Self::TrapReplaced => "as the script has an ERR trap of its own, or `set +E`; use an EXIT trap",
            Self::UnwatchedTrap => "as this trap could replace its shell's status; let it run one program, on EXIT only, or set it with plain `trap` outside any subshell",
            Self::OptionOff => "as bash passes over some failures without this option; leave it on, and allow a failure with `|| true`",
            Self::Arithmetic => "as bash goes on after an error in arithmetic once `shopt` has changed its syntax; use `(( ))`",
            Self::ProcessSubstitution => "as bash doesn't look at how `<( )` ends; use a pipeline or a variable",
            Self::FileSubstitution => "as this bash goes on if `$(<FILE)` fails; write `$(cat FILE)`",
            Self::RedirectedGroup => "as this bash goes on if it can't open the file of a loop or group; put that in `( )`, before its `<` or `>`",
            Self::Unparsed => "as Cairn can't follow its syntax; put it in a file, and run that",
        })
    }
}

/// What would become of a failure at some point of a script.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Scope {
    /// Why `-e` and the trap don't apply here, if they don't.
    unguarded: Option<Place>,
    /// Whether this command's status is tested, or is passed on to something that is checked.
    status_is_seen: bool,
    is_subshell: bool,
}

impl Scope {
    const OUTERMOST: Self = Self { unguarded: None, status_is_seen: true, is_subshell: false };

    fn sees_failure(self) -> bool {
        self.unguarded.is_none() || self.status_is_seen
    }

    fn with_status_seen(self, status_is_seen: bool) -> Self {
        Self { status_is_seen, ..self }
    }

    fn tested(self, place: Place, status_is_seen: bool) -> Self {
        Self { unguarded: self.unguarded.or(Some(place)), status_is_seen, ..self }
    }

    fn subshell(self, is_seen: bool) -> Self {
        Self { status_is_seen: is_seen, is_subshell: true, ..self }
    }
}

/// Major and minor.
pub type Version = (u32, u32);

/// The doubtful lines, counted from one.
pub fn find(text: &str, bash: Version) -> BTreeMap<usize, Place> {
    let mut search = Search { line: 1, ..Search::default() };
    // The first pass learns the functions and the modes, since a function may use what comes after it.
    for _ in 0..2 {
        let Search { functions, modes, .. } = search;
        search = Search { functions, modes, line: 1, bash, ..Search::default() };
        search.program(text, Scope::OUTERMOST);
    }
    if let (true, Some(line)) = (search.has_pipeline, search.ends_pipefail) {
        search.found.entry(line).or_insert(Place::OptionOff);
    }
    if let (true, Some(line)) = (search.replaces_trap, search.relies_on_trap) {
        search.found.entry(line).or_insert(Place::TrapReplaced);
    }
    if changes_syntax(text) {
        let has_arithmetic = |(_, line): &(usize, &str)| line.contains("$((");
        for (number, _) in (1..).zip(text.lines()).filter(has_arithmetic) {
            search.found.entry(number).or_insert(Place::Arithmetic);
        }
    }
    search.found
}

/// Whether the script may change how bash parses its later lines, so that it can't be run as one command.
pub fn changes_syntax(text: &str) -> bool {
    ["extglob", "expand_aliases"].iter().any(|option| text.contains(option))
}

#[derive(Default)]
struct Search {
    bash: Version,
    found: BTreeMap<usize, Place>,
    /// Each body has the number of lines that precede the text which it was parsed from.
    functions: BTreeMap<String, Vec<(usize, FunctionBody)>>,
    /// The functions that have been searched, in which scopes, whether excused and whether without `pipefail`. Each has whether the
    /// excuse still held at its end.
    called: BTreeMap<(String, Scope, bool, bool), bool>,
    /// Whether `set +e` has surely turned the checks off here.
    is_excused: bool,
    /// The line of the command at hand.
    line: usize,
    /// The lines that precede the text at hand. The text of a substitution is parsed apart.
    lines_before: usize,
    replaces_trap: bool,
    /// The first line with a substitution whose failure only the trap would see.
    relies_on_trap: Option<usize>,
    /// The first line that turns `pipefail` off.
    ends_pipefail: Option<usize>,
    /// The line that has turned it off while failures were excused, until it is turned on again.
    pauses_pipefail: Option<usize>,
    has_pipeline: bool,
    /// Whether the function at hand began with `local -`, so that the options which it sets end with it.
    has_local_options: bool,
    modes: Modes,
}

/// Those that the script may turn on anywhere.
#[derive(Default)]
struct Modes {
    /// No function can stand in for `trap` in POSIX's mode.
    posix: bool,
    nounset: bool,
    failglob: bool,
    /// It reads a file of commands, which may define functions.
    sourcing: bool,
}

impl Search {
    fn note(&mut self, place: Place) {
        if !self.is_excused {
            self.found.entry(self.line).or_insert(place);
        }
    }

    fn may_fail(&mut self, scope: Scope) {
        if let Some(place) = scope.unguarded.filter(|_| !scope.status_is_seen) {
            self.note(place);
        }
    }

    fn move_to(&mut self, node: &impl SourceLocation) {
        self.line = node.location().map_or(self.line, |span| self.lines_before + span.start.line.max(1));
    }

    /// `text` begins on the line at hand.
    fn program(&mut self, text: &str, scope: Scope) {
        let outer = (self.line, self.lines_before);
        self.lines_before = self.line - 1;
        match parse(text) {
            Some(list) => self.list(&list, scope),
            None => self.note(Place::Unparsed),
        }
        (self.line, self.lines_before) = outer;
    }

    /// A `set +e` counts to the end of its own list, since that may be a branch or a subshell. A `set -e` counts wherever it is.
    fn list(&mut self, CompoundList(items): &CompoundList, scope: Scope) {
        let was_excused = self.is_excused;
        for (at, CompoundListItem(chain, separator)) in items.iter().enumerate() {
            if matches!(separator, SeparatorOperator::Async) {
                self.move_to(chain);
                self.note(Place::Background);
            }
            self.chain(chain, scope.with_status_seen(scope.status_is_seen && at + 1 == items.len()));
            if let ([Command::Simple(first)], SeparatorOperator::Sequence) = (&chain.first.seq[..], separator)
            {
                self.is_excused |= chain.additional.is_empty() && sets_errexit(first) == Some(false);
            }
        }
        self.is_excused &= was_excused;
    }

    /// A failure skips to the next `||`, which handles it. Without one it is the status of the whole chain.
    fn chain(&mut self, chain: &AndOrList, scope: Scope) {
        let mut pipeline = &chain.first;
        for (at, next) in chain.additional.iter().enumerate() {
            let is_handled = chain.additional[at..].iter().any(|later| matches!(later, AndOr::Or(_)));
            let (place, following) = match next {
                AndOr::And(following) => (Place::LeftOfAnd, following),
                AndOr::Or(following) => (Place::Tested, following),
            };
            self.pipeline(pipeline, scope.tested(place, is_handled || scope.status_is_seen));
            pipeline = following;
        }
        self.pipeline(pipeline, scope);
    }

    fn pipeline(&mut self, pipeline: &Pipeline, scope: Scope) {
        let scope = if pipeline.bang { scope.tested(Place::Negated, scope.status_is_seen) } else { scope };
        if pipeline.seq.len() > 1 && !self.is_excused {
            (self.has_pipeline, self.ends_pipefail) = (true, self.ends_pipefail.or(self.pauses_pipefail));
        }
        // With `pipefail` the status of each part counts.
        let scope = if pipeline.seq.len() > 1 { scope.subshell(scope.sees_failure()) } else { scope };
        pipeline.seq.iter().for_each(|command| self.command(command, scope));
    }

    fn command(&mut self, command: &Command, scope: Scope) {
        self.move_to(command);
        match command {
            Command::Simple(simple) => self.simple(simple, scope),
            Command::Compound(compound, redirects) => self.compound(compound, redirects, scope),
            Command::Function(function) => {
                let name = &function.fname.value;
                self.functions
                    .entry(name.clone())
                    .or_default()
                    .push((self.lines_before, function.body.clone()));
                // A trap or another program may call it.
                self.call(name, Scope::OUTERMOST);
            }
        }
    }

    fn call(&mut self, name: &str, scope: Scope) {
        let Some(bodies) = self.functions.get(name).cloned() else { return };
        let call = (name.to_owned(), scope, self.is_excused, self.pauses_pipefail.is_some());
        if let Some(&stays_excused) = self.called.get(&call) {
            return self.is_excused = stays_excused;
        }
        self.called.insert(call.clone(), false);
        let outer = (self.line, self.lines_before);
        for (lines_before, FunctionBody(body, redirects)) in bodies {
            self.lines_before = lines_before;
            let (had_local, paused) = (self.has_local_options, self.pauses_pipefail);
            self.has_local_options = begins_with_local_options(&body);
            self.compound(&body, &redirects, scope.with_status_seen(scope.sees_failure()));
            if std::mem::replace(&mut self.has_local_options, had_local) {
                self.pauses_pipefail = paused;
            }
        }
        (self.line, self.lines_before) = outer;
        self.called.insert(call, self.is_excused);
    }

    fn compound(&mut self, compound: &CompoundCommand, redirects: &Option<RedirectList>, scope: Scope) {
        // The next round of a loop overwrites the status of this one.
        let (in_loop, condition) = (scope.with_status_seen(false), scope.tested(Place::Tested, true));
        match compound {
            CompoundCommand::BraceGroup(group) => self.list(&group.list, scope),
            CompoundCommand::Subshell(group) => self.list(&group.list, scope.subshell(scope.sees_failure())),
            CompoundCommand::ForClause(clause) => {
                clause.values.iter().flatten().for_each(|word| self.word(word, scope, false));
                self.list(&clause.body.list, in_loop);
            }
            CompoundCommand::ArithmeticForClause(clause) => {
                let parts = [&clause.initializer, &clause.condition, &clause.updater];
                parts.into_iter().flatten().for_each(|part| self.quoted_text(&part.value, scope));
                self.list(&clause.body.list, in_loop);
            }
            CompoundCommand::WhileClause(clause) | CompoundCommand::UntilClause(clause) => {
                self.list(&clause.0, condition);
                self.list(&clause.1.list, in_loop);
            }
            CompoundCommand::IfClause(clause) => {
                self.list(&clause.condition, condition);
                self.list(&clause.then, scope);
                for branch in clause.elses.iter().flatten() {
                    branch.condition.iter().for_each(|list| self.list(list, condition));
                    self.list(&branch.body, scope);
                }
            }
            CompoundCommand::CaseClause(clause) => {
                self.word(&clause.value, scope, false);
                for case in &clause.cases {
                    let is_last = matches!(case.post_action, brush_parser::ast::CaseItemPostAction::ExitCase);
                    case.patterns.iter().for_each(|word| self.word(word, scope, false));
                    case.cmd.iter().for_each(|list| self.list(list, if is_last { scope } else { in_loop }));
                }
            }
            CompoundCommand::Arithmetic(command) => {
                self.quoted_text(&command.expr.value, scope);
                self.may_fail(scope);
            }
            CompoundCommand::ExtendedTest(command) => {
                self.test(&command.expr, scope);
                self.may_fail(scope);
            }
            CompoundCommand::Coprocess(_) => self.note(Place::Background),
        }
        let opens_file = |redirect: &IoRedirect| matches!(redirect, IoRedirect::File(_, _, IoFileRedirectTarget::Filename(word)) | IoRedirect::OutputAndError(word, _) if word.value != "/dev/null");
        let is_checked = scope.status_is_seen || matches!(compound, CompoundCommand::Subshell(_));
        for redirect in redirects.iter().flat_map(|list| &list.0) {
            if !is_checked && opens_file(redirect) && self.bash < (5, 1) {
                self.note(Place::RedirectedGroup);
            }
            self.redirect(redirect, scope);
        }
    }

    fn test(&mut self, test: &ExtendedTestExpr, scope: Scope) {
        match test {
            ExtendedTestExpr::And(left, right) | ExtendedTestExpr::Or(left, right) => {
                [left, right].into_iter().for_each(|side| self.test(side, scope));
            }
            ExtendedTestExpr::Not(inner) | ExtendedTestExpr::Parenthesized(inner) => self.test(inner, scope),
            ExtendedTestExpr::UnaryTest(_, word) => self.word(word, scope, false),
            ExtendedTestExpr::BinaryTest(_, left, right) => {
                [left, right].into_iter().for_each(|word| self.word(word, scope, false));
            }
        }
    }

    fn simple(&mut self, command: &SimpleCommand, scope: Scope) {
        let prefix = command.prefix.iter().flat_map(|prefix| &prefix.0);
        let items = Vec::from_iter(prefix.chain(command.suffix.iter().flat_map(|suffix| &suffix.0)));
        let name = command.word_or_name.as_ref().map(|word| &*word.value);
        let has_word = |wanted: &str| arguments(command).any(|word| word.eq_ignore_ascii_case(wanted));
        self.is_excused &= sets_errexit(command) != Some(true);
        let is_redirected = items.iter().any(|item| matches!(item, Item::IoRedirect(_)));
        if is_redirected || name.is_some_and(|name| !INFALLIBLE.contains(&name)) {
            self.may_fail(scope);
        }
        // The text that these are given is a script too.
        let first = command.suffix.iter().flat_map(|suffix| &suffix.0).find_map(|item| match item {
            Item::Word(word) if word.value != "--" => {
                word.value.strip_prefix(['"', '\''])?.strip_suffix(['"', '\''])
            }
            _ => None,
        });
        match (name, first) {
            (Some("eval"), Some(text)) => self.program(text, scope),
            (Some("trap"), Some(text)) => self.program(text, Scope::OUTERMOST),
            _ => {}
        }
        if !self.is_watched_or_safe(command, scope) {
            self.note(Place::UnwatchedTrap);
        }
        if turns_off(command, "inherit_errexit") {
            self.note(Place::OptionOff);
        }
        // `set +eo pipefail` turns all the checks off, which is allowed.
        if turns_off(command, "pipefail") && self.has_local_options {
            self.pauses_pipefail = Some(self.line);
        } else if turns_off(command, "pipefail") && !self.is_excused && sets_errexit(command) != Some(false) {
            self.ends_pipefail.get_or_insert(self.line);
        } else if let Some(is_on) = sets_option(command, &[], "pipefail").filter(|_| !scope.is_subshell) {
            self.pauses_pipefail = (!is_on).then_some(self.line);
        }
        let is_on =
            |option| matches!(name, Some("set" | "shopt")) && has_word(option) && !turns_off(command, option);
        self.modes.posix |= is_on("posix") || command.to_string().contains("POSIXLY_CORRECT=");
        self.modes.nounset |= is_on("nounset") || sets_option(command, &['u'], "nounset") == Some(true);
        self.modes.failglob |= is_on("failglob");
        self.modes.sourcing |= matches!(name, Some("." | "source"));
        match name {
            Some("trap") if has_word("ERR") => self.replaces_trap = true,
            Some("set") if sets_option(command, &['E'], "errtrace") == Some(false) => {
                self.replaces_trap = true
            }
            // Such a name may turn out to be that of any function.
            Some(name) if name == "eval" || name.contains(['$', '`', '"', '\'', '\\']) => {
                Vec::from_iter(self.functions.keys().cloned()).iter().for_each(|name| self.call(name, scope));
            }
            Some(name) => self.call(name, scope),
            None => {}
        }
        command.word_or_name.iter().for_each(|word| self.word(word, scope, false));
        for (at, item) in items.iter().enumerate() {
            match item {
                Item::Word(word) => self.word(word, scope, false),
                // Assignments that stand alone have the status of their last substitution.
                Item::AssignmentWord(_, word) => {
                    self.word(word, scope, name.is_none() && at + 1 == items.len())
                }
                Item::IoRedirect(redirect) => self.redirect(redirect, scope),
                Item::ProcessSubstitution(kind, group) => self.process(kind, &group.list, scope),
            }
        }
    }

    fn is_safe(&self, text: &str) -> bool {
        let path = std::env::var_os("PATH").unwrap_or_default();
        let is_installed =
            |name: &str| std::env::split_paths(&path).any(|folder| folder.join(name).is_file());
        let judge = Judge {
            is_function: &|name| {
                self.functions.contains_key(name) || self.modes.sourcing && !is_installed(name)
            },
            minds_unset: self.modes.nounset,
            minds_patterns: self.modes.failglob,
        };
        parse(text).is_some_and(|list| judge.allows(&list))
    }

    /// Whether the command sets no trap that could replace a status unseen. The script's own status is marked as it runs.
    fn is_watched_or_safe(&self, command: &SimpleCommand, scope: Scope) -> bool {
        let suffix = command.suffix.iter().flat_map(|suffix| &suffix.0);
        let suffix = suffix.filter_map(|item| if let Item::Word(word) = item { Some(word) } else { None });
        let words = command.word_or_name.iter().chain(suffix).map(|word| &*word.value);
        let words = Vec::from_iter(words.filter(|word| *word != "--"));
        let bare = |word: &str| word.replace(['"', '\'', '\\'], "");
        let prefixes = words.iter().take_while(|word| ["builtin", "command"].contains(&&*bare(word))).count();
        match words[prefixes..] {
            [name, text, ref signals @ ..] if bare(name) == "trap" => {
                let is_watched = prefixes == 0 && !scope.is_subshell && !self.modes.posix;
                let sets_none = signals.is_empty() || ["", "-", "-p", "-l"].contains(&&*bare(text));
                let is_on_exit =
                    signals.iter().all(|signal| ["EXIT", "0"].contains(&&*bare(signal).to_uppercase()));
                let unquoted =
                    |quote| text.strip_prefix(quote)?.strip_suffix(quote).filter(|it| !it.contains(quote));
                let text = unquoted('\'').or_else(|| unquoted('"')).unwrap_or(text);
                is_watched || sets_none || is_on_exit && self.is_safe(text)
            }
            _ => true,
        }
    }

    fn redirect(&mut self, redirect: &IoRedirect, scope: Scope) {
        match redirect {
            IoRedirect::File(
                _,
                _,
                IoFileRedirectTarget::Filename(word) | IoFileRedirectTarget::Duplicate(word),
            )
            | IoRedirect::HereString(_, word)
            | IoRedirect::OutputAndError(word, _) => self.word(word, scope, false),
            IoRedirect::File(_, _, IoFileRedirectTarget::ProcessSubstitution(kind, group)) => {
                self.process(kind, &group.list, scope);
            }
            IoRedirect::HereDocument(_, document) if document.requires_expansion => {
                self.quoted_text(&document.doc.value, scope);
            }
            IoRedirect::HereDocument(..) | IoRedirect::File(_, _, IoFileRedirectTarget::Fd(_)) => {}
        }
    }

    fn process(&mut self, kind: &ProcessSubstitutionKind, list: &CompoundList, scope: Scope) {
        self.note(match kind {
            ProcessSubstitutionKind::Read => Place::ProcessSubstitution,
            ProcessSubstitutionKind::Write => Place::Background,
        });
        self.relies_on_trap.get_or_insert(self.line);
        self.list(list, scope.subshell(false));
    }

    fn word(&mut self, word: &Word, scope: Scope, gives_status: bool) {
        if has_substitution(&word.value) {
            self.move_to(word);
            self.substitutions(
                word::parse(&word.value, &ParserOptions::default()).ok(),
                &word.value,
                scope,
                gives_status,
            );
        }
    }

    /// For text in which quotes are plain characters.
    fn quoted_text(&mut self, text: &str, scope: Scope) {
        if has_substitution(text) {
            self.substitutions(word::parse_heredoc(text, &ParserOptions::default()).ok(), text, scope, false);
        }
    }

    fn substitutions(
        &mut self,
        pieces: Option<Vec<WordPieceWithSource>>,
        text: &str,
        scope: Scope,
        gives_status: bool,
    ) {
        let Some(mut pieces) = pieces else { return self.note(Place::Unparsed) };
        let mut is_seen = gives_status && scope.sees_failure();
        while let Some(WordPieceWithSource { piece, start_index, end_index }) = pieces.pop() {
            match piece {
                WordPiece::DoubleQuotedSequence(inner) | WordPiece::GettextDoubleQuotedSequence(inner) => {
                    pieces.extend(inner)
                }
                WordPiece::CommandSubstitution(inner) | WordPiece::BackquotedCommandSubstitution(inner) => {
                    if !is_seen {
                        self.relies_on_trap.get_or_insert(self.line);
                        if !self.is_safe(&inner) {
                            self.note(Place::DroppedStatus);
                        }
                        if inner.trim_start().starts_with('<') && self.bash < (5, 2) {
                            self.note(Place::FileSubstitution);
                        }
                    }
                    self.program(&inner, scope.subshell(std::mem::take(&mut is_seen)));
                }
                WordPiece::ArithmeticExpression(inner) => self.quoted_text(&inner.value, scope),
                // Without its `$`, what is left of `${name:-$(command)}` is plain text around the substitution.
                WordPiece::ParameterExpansion(_) => match text.get(start_index + 1..end_index) {
                    Some(inner) => self.quoted_text(inner, scope),
                    None => self.note(Place::Unparsed),
                },
                _ => {}
            }
        }
    }
}

/// Each is without the quotes around it.
fn arguments(command: &SimpleCommand) -> impl Iterator<Item = &str> {
    command.suffix.iter().flat_map(|suffix| &suffix.0).filter_map(|item| match item {
        Item::Word(word) => Some(word.value.trim_matches(['"', '\''])),
        _ => None,
    })
}

fn begins_with_local_options(body: &CompoundCommand) -> bool {
    let CompoundCommand::BraceGroup(group) = body else { return false };
    group.list.0.first().is_some_and(|CompoundListItem(chain, separator)| {
        matches!(separator, SeparatorOperator::Sequence) && chain.to_string() == "local -"
    })
}

fn parse(text: &str) -> Option<CompoundList> {
    let parse = || Parser::new(text.as_bytes(), &ParserOptions::default()).parse_program().ok();
    let program = is_shallow(text).then(parse)??;
    Some(CompoundList(program.complete_commands.into_iter().flat_map(|list| list.0).collect()))
}

fn sets_errexit(command: &SimpleCommand) -> Option<bool> {
    sets_option(command, &['e'], "errexit")
}

/// For an option of `set` or `shopt` that has no letter.
fn turns_off(command: &SimpleCommand, option: &str) -> bool {
    let is_shopt = command.word_or_name.as_ref().is_some_and(|name| name.value == "shopt");
    let unsets = arguments(command).any(|word| word.starts_with('-') && word.contains('u'));
    is_shopt && unsets && arguments(command).any(|word| word == option)
        || sets_option(command, &[], option) == Some(false)
}

/// Whether it turns that option of `set` on or off, if it does either.
fn sets_option(command: &SimpleCommand, letter: &[char], option: &str) -> Option<bool> {
    command.word_or_name.as_ref().filter(|name| name.value == "set")?;
    let (mut is_on, mut turns_on) = (None, true);
    for word in arguments(command).take_while(|word| *word != "--") {
        let letters = word.strip_prefix(['-', '+']);
        turns_on = letters.map_or(turns_on, |_| word.starts_with('-'));
        if letters.map_or(word == option, |letters| letters.contains(letter)) {
            is_on = Some(turns_on);
        }
    }
    is_on
}

fn has_substitution(text: &str) -> bool {
    text.contains("$(") || text.contains('`')
}

/// Parentheses are counted apart, since each pattern of a `case` closes one that was never opened.
fn is_shallow(text: &str) -> bool {
    let (mut keywords, mut parentheses) = (0usize, 0usize);
    brush_parser::tokenize_str(text).unwrap_or_default().iter().all(|token| {
        match token.to_str() {
            "{" | "if" | "case" | "for" | "while" | "until" => keywords += 1,
            "}" | "fi" | "esac" | "done" => keywords = keywords.saturating_sub(1),
            "(" => parentheses += 1,
            ")" => parentheses = parentheses.saturating_sub(1),
            _ => {}
        }
        keywords + parentheses <= MOST_DEPTH
    })
}
