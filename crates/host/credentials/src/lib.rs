//! Credential files, and the [`Connection`] to the cluster that one opens.

mod connection;
pub mod credential;
mod current_seeds;
mod delegated;
mod kept_map;
mod key_files;
pub mod known_nodes;
pub mod replacing;
mod seen_ledger;
pub mod settings_file;

pub use connection::Connection;
pub use credential::Credential;
pub use key_files::key_files;
