# A folder whose listing was lost was called empty

**Found by** an independent test of the console, by a model.

**How it showed.** Its page said "This folder was empty", below the warning.

**Cause.** The page went by the number of files alone.

**Fix.** Beside a warning, it says only that there are no files to show.

**Test.** `a_folder_whose_listing_is_lost_is_named_and_the_rest_is_restored`.
