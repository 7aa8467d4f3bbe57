# An admin's credential that didn't load could be replaced

**How it showed.** By reading, in a search for errors that pass for a "no". `host add --out admin.toml` is refused, but wasn't if that file had a mistyped address, or couldn't be read. The only copy of the key was then gone.

**Cause.** Any failure to load the file counted as "it is no admin's".

**Fix.** A file with a line that sets `admin` is refused whether or not it loads, and so is one that can't be read.

**Test.** `an_admins_credential_is_not_replaced_even_if_it_does_not_load`.
