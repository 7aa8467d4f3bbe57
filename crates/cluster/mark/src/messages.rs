//! The requests that a worker serves.

use std::marker::PhantomData;

use cairn_core::{NodeId, WriterId};
use cairn_env::{Access, Rpc};
use serde::{Deserialize, Serialize};

use crate::{
    bookmark::{BookmarkId, Kept},
    job::Job,
    roster::ShareId,
};

/// A request for the worker of job `J`.
#[derive(Serialize, Deserialize)]
#[serde(bound(serialize = "R: Serialize", deserialize = "R: Deserialize<'de>"))]
pub struct For<J, R>(pub R, PhantomData<J>);

impl<J, R> From<R> for For<J, R> {
    fn from(request: R) -> Self {
        Self(request, PhantomData)
    }
}

macro_rules! request {
    ($request:ty, $method:ident, $reply:ty) => {
        impl<J: Job> Rpc for For<J, $request> {
            const METHOD: &'static str = J::METHODS.$method;
            const ACCESS: Access = Access::Nodes;
            type Reply = $reply;
        }
    };
}

#[derive(Serialize, Deserialize)]
pub struct Enlist {
    pub run: WriterId,
}
request!(Enlist, enlist, Enlisted);

#[derive(Serialize, Deserialize)]
pub struct Enlisted {
    pub share: ShareId,
    pub kept: Kept,
    /// The last run in which the node's disk failed its sets, and how.
    pub disk_failure: Option<(WriterId, String)>,
}

/// This run has ended its round. It goes to every node that is up, since the workers may all be away when that matters.
#[derive(Serialize, Deserialize)]
pub struct NoteEnd(pub WriterId);
request!(NoteEnd, note_end, ());

/// Asks which of these nodes the worker can't reach.
#[derive(Serialize, Deserialize)]
pub struct Probe(pub Vec<(NodeId, cairn_env::Endpoint)>);
request!(Probe, probe, Vec<NodeId>);

/// The parcel travels as bulk.
#[derive(Serialize, Deserialize)]
pub struct Deliver {
    pub to: ShareId,
    /// Random. It tells a repeat from a new parcel.
    pub number: u64,
}
request!(Deliver, deliver, ());

/// A part of a step that is too long for one message. It travels as bulk.
#[derive(Serialize, Deserialize)]
pub struct SendAhead {
    pub to: ShareId,
    pub number: u64,
    pub offset: u64,
}
request!(SendAhead, send_ahead, ());

/// The step and its report travel as bulk.
#[derive(Serialize, Deserialize)]
pub struct Perform {
    pub to: ShareId,
    pub number: u64,
    /// How much of the step was sent ahead.
    pub offset: u64,
    pub name: String,
}
request!(Perform, perform, ());

/// Asks for a part of the worker's own bookmark, which comes as bulk. The last part is short.
#[derive(Serialize, Deserialize)]
pub struct Fetch {
    pub id: BookmarkId,
    pub offset: u64,
}
request!(Fetch, fetch, ());
