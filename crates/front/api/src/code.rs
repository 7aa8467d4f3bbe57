//! Showing and changing the erasure code.

use cairn_core::{Code, Result};
use cairn_env::Access;
use cairn_ledger::Command;
use cairn_ledger_policy::{Assess, forecast};
use serde::Serialize;

use crate::{
    Call,
    forecast::{Forecast, Sacrifice},
    json::as_text,
    status,
};

#[derive(Serialize)]
pub struct Shown {
    #[serde(serialize_with = "as_text")]
    pub code: Code,
    /// Old data is still following a change.
    pub recoding: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub plan: Option<Forecast>,
}

/// A change of the code that the cluster has room for. Nothing has changed yet.
pub struct CodePlan {
    code: Code,
    forecast: Forecast,
}

pub async fn show(call: &Call) -> Result<Shown> {
    let map = call.ledger()?.refresh_map().await?;
    Ok(Shown { code: map.settings.code, recoding: map.is_recoding, plan: None })
}

pub async fn plan(call: &Call, code: Code) -> Result<CodePlan> {
    call.credential()?.require(Access::Managers)?;
    let status = status::fetch(&call.ledger()?).await?;
    let planned = forecast::Forecast::of_code(&status.map, &status.usage(), code)?;
    Ok(CodePlan { code, forecast: Forecast::of(&planned) })
}

impl CodePlan {
    pub fn sacrifice(&self) -> Option<Sacrifice> {
        self.forecast.sacrifice()
    }

    /// The reply of a dry run: the code as it is, with the plan.
    pub async fn preview(&self, call: &Call) -> Result<Shown> {
        Ok(Shown { plan: Some(self.forecast), ..show(call).await? })
    }

    /// New data is stored under the code at once, and old data follows in the background.
    pub async fn carry_out(self, call: &Call) -> Result<Shown> {
        call.ledger()?.submit(Command::SetCode(self.code)).await?;
        self.preview(call).await
    }
}
