# `backup --json` spelt different names alike

**Found by** an independent test of the reports, by a model.

**How it showed.** `a\nb` and a name with a newline were both listed the same way in `flaws`.

**Cause.** They had a terminal's escapes.

**Fix.** They are spelt as all other names in JSON.

**Test.** `reading::output::flaws_in_json_are_spelt_as_names_are`.
