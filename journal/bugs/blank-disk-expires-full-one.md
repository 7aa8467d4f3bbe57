# A blank disk took the place of a full one of the same size

Found by an independent test of virtual machines, by a model.

**How it showed.** A disk was made anew. The backup said nothing, and the last snapshot with data expired.

**Cause.** A disk counted with its virtual size.

**Fix.** It counts without the sections that are all zeros, which costs no reading. An exact
count would need every layer of the image on each night. A parent of 0.5.0 has no such figure, so up to 256 of its sections are sampled,
once. Trimming three quarters of a disk is now a loss.

Leaving out the holes that the server reports was tried too. It raised a false alarm, since a preallocated file has fewer while it is cached.

**Test.** `images::a_disk_is_weighed_without_its_holes`.
