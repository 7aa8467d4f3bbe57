# A mirror without its catalogue took no push

Scripts: `lost-catalogue-stops-pushes`. Found by an independent test of the mirror, by a model.

**How it showed.** With `catalogue/` deleted, every push failed, also with `--anew`.

**Cause.** A push read the old rows first, and had no way on without them.

**Fix.** The error advises `--anew`, which goes on with the rows that are left, and takes up the other packs by their
headers.

**Test.** `mirror::keeping::a_mirror_without_its_catalogue_is_taken_up_anew_and_a_missing_spare_is_named`.
