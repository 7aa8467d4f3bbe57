//! The one form that is known to be safe where bash drops a shell's status, or where a trap could replace it: a single
//! pipeline of programs, with no expansion that can fail. Such a shell has nothing of its own to go wrong, and the `ERR` trap
//! sees each program's failure.
//!
//! This is a list of what is allowed, so a construct that nobody has thought of is doubted. Add no case to it.

use brush_parser::{
    ParserOptions,
    ast::{
        Command, CommandPrefixOrSuffixItem as Item, CompoundList, CompoundListItem, IoFileRedirectTarget,
        IoRedirect, SeparatorOperator, SimpleCommand,
    },
    word::{self, Parameter, ParameterExpr, WordPiece, WordPieceWithSource},
};

/// These act on the shell itself. Bash's other builtins, such as `echo`, behave as programs do.
const OF_THE_SHELL: &str = ". alias bg bind break builtin caller cd command compgen complete compopt continue declare \
    dirs disown enable eval exec exit export fc fg getopts hash history jobs kill let local logout mapfile popd pushd \
    read readarray readonly return set shift shopt source suspend trap typeset ulimit umask unalias unset wait";

pub struct Judge<'a> {
    pub is_function: &'a dyn Fn(&str) -> bool,
    /// Whether the script may have `set -u`, or `failglob`.
    pub minds_unset: bool,
    pub minds_patterns: bool,
}

impl Judge<'_> {
    pub fn allows(&self, CompoundList(items): &CompoundList) -> bool {
        let is_program = |command: &Command| matches!(command, Command::Simple(it) if self.is_program(it));
        match &items[..] {
            [] => true,
            [CompoundListItem(chain, SeparatorOperator::Sequence)] => {
                chain.additional.is_empty() && !chain.first.bang && chain.first.seq.iter().all(is_program)
            }
            _ => false,
        }
    }

    fn is_program(&self, command: &SimpleCommand) -> bool {
        let is_known = |name: &str| {
            name.chars().all(|letter| letter.is_alphanumeric() || "/._-+:[".contains(letter))
                && !OF_THE_SHELL.split(' ').any(|builtin| builtin == name)
                && !(self.is_function)(name)
        };
        let prefix = command.prefix.iter().flat_map(|prefix| &prefix.0);
        let mut items = prefix.chain(command.suffix.iter().flat_map(|suffix| &suffix.0));
        let name = command.word_or_name.as_ref();
        name.is_none_or(|name| is_known(&name.value))
            && items.all(|item| match item {
                Item::Word(word) => self.is_sure(&word.value),
                Item::AssignmentWord(_, word) => name.is_some() && self.is_sure(&word.value),
                Item::IoRedirect(
                    IoRedirect::File(
                        _,
                        _,
                        IoFileRedirectTarget::Filename(word) | IoFileRedirectTarget::Duplicate(word),
                    )
                    | IoRedirect::HereString(_, word)
                    | IoRedirect::OutputAndError(word, _),
                ) => self.is_sure(&word.value),
                Item::IoRedirect(IoRedirect::File(_, _, IoFileRedirectTarget::Fd(_))) => true,
                _ => false,
            })
    }

    /// Whether the word can always be expanded.
    fn is_sure(&self, word: &str) -> bool {
        word::parse(word, &ParserOptions::default()).is_ok_and(|pieces| self.are_sure(&pieces, false))
    }

    fn are_sure(&self, pieces: &[WordPieceWithSource], is_quoted: bool) -> bool {
        let may_match = self.minds_patterns && !is_quoted;
        // The parser takes a `${` that bash refuses for text. Any other `$` there is a letter, as in the pattern `"^$"`.
        let text = String::from_iter(
            pieces.iter().map(|it| if let WordPiece::Text(text) = &it.piece { text } else { " " }),
        );
        if ["${", "$[", "$("].iter().any(|opening| text.contains(opening)) {
            return false;
        }
        pieces.iter().all(|it| match &it.piece {
            WordPiece::SingleQuotedText(_)
            | WordPiece::AnsiCQuotedText(_)
            | WordPiece::EscapeSequence(_)
            | WordPiece::TildeExpansion(_) => true,
            WordPiece::Text(text) => !(may_match && text.contains(['*', '?', '[', '('])),
            WordPiece::DoubleQuotedSequence(inner) => self.are_sure(inner, true),
            // It is judged by itself.
            WordPiece::CommandSubstitution(_) | WordPiece::BackquotedCommandSubstitution(_) => !may_match,
            WordPiece::ParameterExpansion(expansion) => !may_match && self.is_sure_value(expansion),
            _ => false,
        })
    }

    fn is_sure_value(&self, expansion: &ParameterExpr) -> bool {
        let (parameter, word, needs_value) = match expansion {
            ParameterExpr::Parameter { parameter, indirect: false } => (parameter, &None, true),
            ParameterExpr::UseDefaultValues { parameter, indirect: false, default_value, .. } => {
                (parameter, default_value, false)
            }
            ParameterExpr::RemoveSmallestSuffixPattern { parameter, indirect: false, pattern }
            | ParameterExpr::RemoveLargestSuffixPattern { parameter, indirect: false, pattern }
            | ParameterExpr::RemoveSmallestPrefixPattern { parameter, indirect: false, pattern }
            | ParameterExpr::RemoveLargestPrefixPattern { parameter, indirect: false, pattern } => {
                (parameter, pattern, true)
            }
            _ => return false,
        };
        // An index is arithmetic.
        !(matches!(parameter, Parameter::NamedWithIndex { .. }) || needs_value && self.minds_unset)
            && word.as_deref().is_none_or(|word| self.is_sure(word))
    }
}
