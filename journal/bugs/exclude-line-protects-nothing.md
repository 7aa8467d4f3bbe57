# An exclude line with a comment protected nothing from `--delete`

**Found by** an independent test of exclude files, by a model.

**How it showed.** The lines `/srv/up #keep`, `/srv/up ; keep` and `"/srv/up",` were accepted, and matched nothing.

**Cause.** Each is a valid name.

**Fix.** A restore with `--delete` refuses them. A backup still takes them, since it then only saves more, and a refusal would stop it after the upgrade.

**Test.** `a_line_that_protects_files_is_refused_if_a_quote_or_a_comment_would_be_part_of_its_name`.
