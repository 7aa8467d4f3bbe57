# An empty import expired the whole one before it

**Found** by an independent test of imports, by a model.

**How it showed.** The old program had saved an empty `/home` on a month's last night. A monthly rule kept that import, and expired the whole one.

**Cause.** Imports are compared with nothing, so all passed for complete.

**Fix.** An import that stays keeps the last earlier one of over twice its size. Nodes see sizes, so that covers old records too. From level 6 the host also compares an import's parts with those of the series'
other imports, on both sides of its date, and names the pairs in which the later lacks a part of the earlier.

At first an import that stayed for another's sake kept those that it named in turn, so with paths that rotate by the weekday none expired. Now only those do that the rules keep, or that stand for a list which was cut.

**Not chosen.** Recording losses as a backup does works only in the order of the dates, and would flag the job for what went years ago.

**Cost.** One more import stays for each part that has gone or fallen to a quarter, and for each halving.

**Tests.** `series::tests::importing`.

**A damaged import.** An independent test, by a model, showed that the import which stays for a lost path could be a damaged one, while the intact one before it expired. That one now stays too, with those that have a path which it lacks
(`a_damaged_import_that_stays_for_a_part_keeps_the_last_intact_one`).

**Open.** An import names at most 16 earlier ones, and each of those names the rest. So with more than 16 rotating paths none expires. The script is `imports-named-by-day-all-stay`.
