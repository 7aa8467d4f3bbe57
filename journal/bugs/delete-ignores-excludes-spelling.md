# `--delete` removed a folder that was excluded in another encoding

**How it showed.** An independent test, by a model, excluded `Verträge` on ZFS with `normalization=formD`, where the
folder was stored decomposed. The restore deleted it, with exit 0.

**Cause.** Other spellings were looked for only in case.

**Fix.** Names are folded to one normal form too, and a folder is probed for whether it opens a name in its other form.
Such a target is treated like one that ignores case, which may spare a little more.

**Test.** `both_encodings_of_an_accent_are_one_spelling`, in `crates/host/restore/src/caseless.rs`.
