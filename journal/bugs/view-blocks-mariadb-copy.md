# A view kept a MariaDB database from being copied back

**Found by** an independent test, by a model.

**How it showed.** A view that called a stored function failed the block every time. With a view whose table was gone, no table was copied.

**Cause.** One dump held tables and views, and the routines came after it.

**Fix.** Each table is copied by itself, then the routines, and the views last. What fails is named, and the rest goes on.

**Test.** `a_view_or_a_sequence_keeps_no_table_from_being_copied_back`.
