# A guest of Proxmox stayed incomplete after losing a disk

**How it showed.** After a disk was removed, every later backup was listed as incomplete. The warning named `--accept-loss`, which Proxmox can't pass.

**Cause.** The plug-in had no way to accept a loss.

**Fix.** The guest's tag `cairn-accept-loss` accepts every loss, and `backup=0` accepts that disk's. The warning names the tag.

**Test.** `platforms::proxmox::the_loss_of_a_disk_lasts_until_the_guests_configuration_accepts_it`.
