//! Each operation on a cluster, as a typed request and reply. The commands parse and render, and call this.

pub use cairn_credentials::Connection;
