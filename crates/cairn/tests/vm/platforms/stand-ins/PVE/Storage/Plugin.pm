package PVE::Storage::Plugin;

# Stands in for a base class of Proxmox VE. The plug-in must need nothing of it.

use v5.36;

1;
