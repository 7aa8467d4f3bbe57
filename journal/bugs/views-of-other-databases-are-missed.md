# MariaDB's views of other databases didn't come back

**How it showed.** `--all` said that the server had changed a view's text, or left the view out, with exit 3. And from a volume, a database couldn't be restored if one of its views called another database's function.

**Cause.** The swap made the views database by database, so one that read a later database's view failed. The comparison's second try then succeeded, which it took for a changed text.
The scratch server had only the wanted database, and refused to show the view.

A wrong guess was that a server shows another text for a view whose tables it lacks. Fifteen kinds of view had the same text.

**Fix.** All views come after all tables, and go round until no more can be made. A dump that misses another database is tried again with the whole server, as a replay already was.

**Test.** `a_whole_servers_views_may_read_each_others_in_any_order` and `views_of_other_databases_come_back_from_a_volume`.
