//! Guests on Ceph, which go through seeded nights.

mod ceph;
mod ceph_rig;
mod nights;
