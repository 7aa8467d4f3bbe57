# Odd answers of S3 passed for "no"

**How it showed.** In an independent test, by a model, one `400 RequestTimeout` failed a renewal of locks and blamed the permissions, and two answers of 408 made a push skip the renewal with exit 0.
A gateway's page of HTML with status 200 passed for an empty listing, and so made objects pass for missing.

**Cause.** The code listed the answers that may pass, and took all others for a verdict. The library reads any markup as a listing without objects.

**Fix.** Each verdict needs the answer that means it. "No lock" needs its own code, a server without the feature, or a configuration without a default. A listing must end in `</ListBucketResult>`,
which a layer beneath the library checks. An object is gone only on `NoSuchKey`, or if a listing lacks it. Timeouts and conflicts are asked again, and anything else is named with exit 3.

Keys that may not see the lock stay silent on a mirror that never had one, or every bucket with narrow keys would raise an alarm each night.
A renewal keeps no progress, because with the repeats only a lasting refusal or a long outage ends one.

**Tests.** The unit tests in `buckets/src/s3/locks.rs` and `listings.rs`, and `a_page_of_html_does_not_pass_for_an_empty_listing`.
