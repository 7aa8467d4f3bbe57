# Three faults of the web pages

**Found by** an independent test of the pages, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| After a second visit from the panel, the first tab's forms were refused | A form's proof came from the token, and the cookie had a new one | It comes from the server's credential, the grant and the tenure |
| Support got links and a search box for hosts of other groups | The page asked only whether the credential has any keys | It asks for each snapshot |
| No page showed the mirror's lag | It was left out | The overview has it |

**Tests.** `a_customer_gets_a_deleted_folder_back_and_undoes_that` and `support_sees_the_mirrors_lag_and_gets_links_only_to_what_it_can_open`.
