# The port for metrics names hosts to anyone who reaches it

**Found** by an independent test of the roles, by a model. It has [since been fixed](metrics-named-hosts-to-anyone.md).

**How it shows.** A node that has been given a `metrics` address answers any request there over plain HTTP. The leader's answer names each host, and says how its jobs went.

**Why no small fix exists.** The alerts need those series, and a scraper has no credential. To withhold them, or to answer only on loopback, would end the alerts of every existing fleet at its upgrade without a sign.
It takes a new way for a scraper to prove itself, and a release in which both ways work.
