# `--delete` removed an excluded folder whose accent was encoded otherwise

**Found by** an independent test, by a model.

**How it showed.** The folder came from a Mac, and the pattern was typed. It matched nothing, and the folder was deleted with exit 0. A zero-width space or a comma in the line did the same.

**Cause.** Patterns compared bytes, unless the file system itself ignores the difference.

**Fix.** A restore's patterns also try each name composed and decomposed. With `--delete`, a control character, an odd space or a character that Unicode calls ignorable is refused unless it is escaped, and so is a comma at a line's end. A backup's patterns are as they were, since there a wider match would save less.

**Test.** `reading::accounting::a_pattern_protects_both_forms_of_a_name_and_has_no_invisible_character`.
