//! Guests on Proxmox VE and on Ceph. Both go through the same seeded nights.

mod ceph;
mod ceph_rig;
mod nights;
mod proxmox;
mod vzdump;
