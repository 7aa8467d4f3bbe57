# A search showed the names in a folder that can't be listed

**Found by** an independent test of the console, by a model.

**How it showed.** Root kept a folder of mode 711 in a home. A search gave the customer the paths two levels below it, with the name that was to be secret.

**Cause.** The search asked only whether the match's own folder could be listed, and passing through those above takes no right to read them.

**Fix.** Every folder from the top of the token's folder down to the match must be listable.

**Test.** `serve::withdrawn::a_search_shows_no_name_below_a_folder_that_cannot_be_listed`.
