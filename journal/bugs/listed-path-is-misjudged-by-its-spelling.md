# A path's spelling decided whether it was read

**Found by** an independent test of lists from `find`, by a model.

**How it showed.** After `find FOLDER/`, a device in that folder was read whole. A pipe that was named, and also listed with `..`, was saved without its content.

**Cause.** Paths were sorted into named and listed ones before they were resolved.

**Fix.** They are resolved first, and what is named by itself wins. A listed device is read only if its folder isn't among the paths.

**Test.** `a_pipe_or_a_device_that_find_has_listed_is_saved_as_a_node`.
