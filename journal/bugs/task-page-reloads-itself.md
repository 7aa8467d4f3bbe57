# A task's page took the keyboard's focus

**Found by** an independent test of the web pages, by a model.

**How it showed.** Whoever tabbed to Cancel had three seconds to press it.

**Cause.** The page showed progress by loading itself again.

**Fix.** A small script fetches the page, and renews only its heading and its news. It loads the page again when the task has ended. Without scripts, the page refreshes as before.
The content policy now allows scripts from the server itself. A customer's file can't pass for one, since downloads are `application/octet-stream` with `nosniff`.

A frame that refreshes itself needs no script, but can't bring up the Undo button at the end. Giving Cancel the focus would let a stray key stop a restore.

**Test.** `serve::pages::a_tasks_page_shows_its_progress_without_taking_the_focus`, in Chromium.
