# A gateway's page of HTML passes for an empty listing

**Found** by an independent test of the mirror, by a model. **It is open.**

**How it shows.** A gateway answers objects with its own 404, and listings with a page of HTML and status 200. `check --mirror` calls the mirror missing, and a push advises `--anew`.

**Cause.** A listing confirms a 404 that lacks S3's code, and the library parses any page as a listing without objects.

**Fix.** [A listing must end in `</ListBucketResult>`](odd-answers-of-s3-passed-for-no.md).

**Test.** `a_page_of_html_does_not_pass_for_an_empty_listing`.
