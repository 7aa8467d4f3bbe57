# A spoilt credential's error named no cause

**Found by** an independent test, by a model.

**How it showed.** An empty file gave "missing field `version`", an empty key "Invalid string length", and a non-breaking space "string values must be quoted".

**Cause.** The parser's message was passed on.

**Fix.** Once the parser has refused a file, Cairn looks for these three at that place, and names them.

**Test.** `settings_file::a_file_that_was_spoilt_in_copying_is_told_how`.
