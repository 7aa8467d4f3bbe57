//! Orders for hosts: an operator [gives](give), [lists](list) and [cancels](cancel) them, and a host [takes](take) its own.

mod giving;
mod hands;
mod listing;
mod reach;

use cairn_core::{Level, Result, ensure, error};
use cairn_env::Access;
pub use cairn_ledger::OrderKind;
use cairn_ledger::{Command, OrderId};

pub(crate) use self::listing::options;
pub use self::{
    giving::{Given, LeftOut, MOST_VALID, Pick, Planned, Request, give},
    hands::{Settings, Taken, take},
    listing::{HostState, HostsPart, Listed, State, list},
};
use crate::Call;

pub fn parse_id(text: &str) -> Result<OrderId> {
    let id = OrderId::from_str_radix(text, 16).ok().filter(|_| text.len() == 8);
    id.ok_or_else(|| error!(Invalid, "{text:?} is no order's id; see `cairn order list`"))
}

async fn has_orders(call: &Call) -> Result<bool> {
    Ok(call.ledger()?.refresh_map().await?.level >= Level::SEVENTH)
}

async fn require_orders(call: &Call) -> Result<()> {
    call.credential()?.require(Access::Orderers)?;
    ensure!(has_orders(call).await?, Invalid, "orders need format level 7; see `cairn level`");
    Ok(())
}

/// The hosts that are at work stop at their next report.
pub async fn cancel(call: &Call, id: OrderId) -> Result<Vec<Listed>> {
    require_orders(call).await?;
    call.ledger()?.submit(Command::CancelOrder(id)).await?;
    list(call, Some(id)).await
}
