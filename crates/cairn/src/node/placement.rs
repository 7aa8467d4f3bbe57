//! Where a new node is.

use cairn_ledger::NodeSpec;

use crate::settings_file::Address;

/// The options that place a new node.
#[derive(clap::Args)]
pub struct Placement {
    /// Where hosts and other nodes reach the node
    #[arg(long, value_name = "HOST:PORT")]
    pub address: Address,
    /// Nodes that may fail together, such as those of a rack, share a domain [default: the node's name]
    #[arg(long, value_parser = crate::units::parse_domain)]
    pub domain: Option<String>,
}

impl Placement {
    pub fn of(self, name: String) -> NodeSpec {
        NodeSpec {
            address: self.address.0,
            domain: self.domain.unwrap_or_else(|| name.clone()),
            name,
            is_witness: false,
        }
    }
}
