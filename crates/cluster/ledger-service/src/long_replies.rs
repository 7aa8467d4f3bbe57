//! Replies that are too long for one message. The node keeps the bytes, and the caller fetches them in parts.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{Principal, Result, WriterId, error};
use cairn_env::wire;
use cairn_ledger::{
    LivePacks, View,
    messages::{GetPackPage, GetPart, Routed},
};
use serde::Serialize;
use tokio::time::Instant;

use crate::LedgerService;

/// A reply that nobody has fetched from for this long is dropped. Its caller can ask again.
const LIFE: Duration = Duration::from_secs(60);
/// Past this the least recently used replies are dropped, though never the newest.
const MAX_KEPT_BYTES: usize = 1 << 30;
/// Encoding this much takes a few milliseconds at most.
const PROMPT_BYTES: usize = 256 << 10;

impl LedgerService {
    /// Any service of the node may answer in this way. The caller then uses [`Routed::fetch`].
    pub async fn whole_or_in_parts<T: Serialize>(&self, peer: Principal, reply: T) -> Routed<T> {
        let part_bytes = self.settings.part_bytes;
        if wire::fits(&reply, PROMPT_BYTES.min(part_bytes)) {
            return Routed::Served(reply);
        }
        if self.env.in_place(|| wire::fits(&reply, part_bytes)) {
            return Routed::Served(reply);
        }
        let _turn = self.turn_at_long_reply.lock().await;
        let bytes = self.env.in_place(move || wire::encode(&reply));
        self.long_replies.lock().keep(self.env.random(), peer, bytes.into())
    }

    /// A large view leaves its live packs here, where they share their memory with the ledger's. Each page is encoded when it is asked for.
    pub(crate) fn keep_packs_of(&self, view: &mut View, caller: Principal) {
        if let Some(packs) = view.packs.take_live_beyond(self.settings.part_bytes) {
            let ticket = *view.packs_ticket.insert(self.env.random());
            self.long_replies.lock().views.push(KeptView { ticket, caller, packs, used: Instant::now() });
        }
    }

    pub(crate) async fn pack_page(
        self: Arc<Self>,
        caller: Principal,
        GetPackPage { ticket, first }: GetPackPage,
    ) -> Result<Option<(Bytes, Option<WriterId>)>> {
        let packs = self
            .long_replies
            .lock()
            .views
            .iter_mut()
            .find(|it| (it.ticket, it.caller) == (ticket, caller))
            .map(|view| {
                view.used = Instant::now();
                view.packs.clone()
            });
        let page = packs.map(|packs| self.env.in_place(|| packs.page(first, self.settings.part_bytes / 2)));
        Ok(page.map(|(page, next)| (page.into(), next)))
    }
}

pub(crate) struct LongReplies {
    part_bytes: usize,
    /// The least recently used first.
    kept: VecDeque<Kept>,
    views: Vec<KeptView>,
}

struct KeptView {
    ticket: u64,
    caller: Principal,
    packs: LivePacks,
    used: Instant,
}

struct Kept {
    ticket: u64,
    caller: Principal,
    bytes: Bytes,
    used: Instant,
}

impl LongReplies {
    pub fn new(part_bytes: usize) -> Self {
        Self { part_bytes, kept: VecDeque::new(), views: Vec::new() }
    }

    fn keep<T>(&mut self, ticket: u64, caller: Principal, bytes: Bytes) -> Routed<T> {
        let len = bytes.len();
        let mut total = len + self.kept.iter().map(|kept| kept.bytes.len()).sum::<usize>();
        while let Some(oldest) = self.kept.pop_front_if(|_| total > MAX_KEPT_BYTES) {
            total -= oldest.bytes.len();
        }
        self.kept.push_back(Kept { ticket, caller, bytes, used: Instant::now() });
        Routed::Long { ticket, len: len as u64 }
    }

    pub fn part(&mut self, caller: Principal, GetPart { ticket, offset }: GetPart) -> Result<Bytes> {
        let at = self.kept.iter().position(|kept| kept.ticket == ticket && kept.caller == caller);
        let kept = at.and_then(|at| self.kept.remove(at));
        let kept = kept.ok_or_else(|| error!(Unavailable, "the node no longer has the rest of its reply"))?;
        let start = kept.bytes.len().min(usize::try_from(offset).unwrap_or(usize::MAX));
        let end = kept.bytes.len().min(start + self.part_bytes);
        let part = kept.bytes.slice(start..end);
        if end < kept.bytes.len() {
            self.kept.push_back(Kept { used: Instant::now(), ..kept });
        }
        Ok(part)
    }

    pub fn drop_unused(&mut self) {
        while self.kept.pop_front_if(|kept| kept.used.elapsed() > LIFE).is_some() {}
        self.views.retain(|view| view.used.elapsed() <= LIFE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "a reply was dropped while it was being fetched")]
    fn long_replies_that_are_being_fetched_do_not_drop_each_other() {
        let (mut replies, caller) = (LongReplies::new(1 << 20), Principal::Admin);
        // The replies share their memory here.
        let bytes = Bytes::from(vec![0; MAX_KEPT_BYTES / 64]);
        for ticket in 0..=64 {
            let _: Routed<()> = replies.keep(ticket, caller, bytes.clone());
            replies.part(caller, GetPart { ticket, offset: 0 }).unwrap();
        }
        let rest = replies.part(caller, GetPart { ticket: 0, offset: 1 << 20 });
        assert!(rest.is_ok(), "a reply was dropped while it was being fetched");
    }
}
