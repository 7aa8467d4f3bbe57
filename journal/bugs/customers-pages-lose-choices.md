# The customer's pages lost choices, and hid what was lacking

**Found by** a test of the pages in a browser, by a model.

**How it showed.** Ticks were lost at the next page. Going back from a task gave a browser's error, and then the form with another mode, which overwrote live files. `replace` was offered for an import, which refuses it. A flawed file had no mark, a stopped task no count, and a list of problems was cut without a word.

**Cause.** The selection lived only in a form's body, and the pages left out what the API knew.

**Fix.** The server keeps each account's last 16 selections in memory, so each page has an address. The form says if its restore has begun, and keeps its mode. Folders and the form name what the backup lacks.

**Test.** `a_customers_choices_outlast_the_next_page_and_going_back`.
