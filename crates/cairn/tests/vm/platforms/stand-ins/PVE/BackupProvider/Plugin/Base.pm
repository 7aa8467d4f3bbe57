package PVE::BackupProvider::Plugin::Base;

# Stands in for a base class of Proxmox VE. The plug-in must need nothing of it.

use v5.36;

1;
