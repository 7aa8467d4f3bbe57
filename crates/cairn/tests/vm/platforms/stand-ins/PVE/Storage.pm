package PVE::Storage;

# Stands in for the module of Proxmox VE that loads plug-ins.

use v5.36;

use PVE::Storage::Custom::CairnPlugin;

sub APIVER () { return 17 }

1;
