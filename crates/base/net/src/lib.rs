//! Requests over TCP and mutual TLS 1.3. [`TcpNetwork`] calls, [`Server`] answers, and an [`Identity`] from
//! the cluster's [`Authority`] tells each side who the other is. `docs/reference/formats/wire.md` has the bytes.

mod addresses;
mod budget;
mod connection;
mod crypto;
mod delays;
mod drivers;
mod failure;
mod first_release;
mod frame;
mod identity;
mod network;
mod places;
mod refusal;
mod server;
mod serving;
mod signing;
mod strangers;
mod tls;

pub use identity::{Authority, Identity};
pub use network::TcpNetwork;
pub use server::Server;
