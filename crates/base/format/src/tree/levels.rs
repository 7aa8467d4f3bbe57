//! Grows a tree from left to right, holding only the unfinished node of each level.

use std::mem;

use crate::{chunk::Chunk, keys::HostKeys};

/// How many items a node lists.
pub(super) struct Fanout {
    /// Every chunk costs about 220 bytes in pack, index and parent, which a short node wouldn't repay.
    pub least: usize,
    /// Past `least`, one item in this many ends its node.
    pub odds: u32,
    pub most: usize,
}

impl Fanout {
    /// Whether a node of `count` items ends with one whose hash is `hash`. The level is mixed in, or an
    /// item that ends a node would end all those above it too.
    pub fn ends(&self, count: usize, hash: u32, level: usize) -> bool {
        let mixed =
            (u64::from(hash.rotate_left(11 * level as u32)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        count >= self.most || (count >= self.least && mixed.is_multiple_of(self.odds))
    }
}

/// An item that can also stand for a node of such items.
pub(super) trait Link: Sized {
    const FANOUT: Fanout;
    /// Depends on this item alone, so that splits stay where they are when others change.
    fn split_hash(&self) -> u32;
    /// The node that lists `links`, and the link to it.
    fn join(keys: &HostKeys, links: Vec<Self>) -> (Chunk, Self);
}

pub(super) struct Levels<L>(Vec<Vec<L>>);

impl<L> Default for Levels<L> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<L: Link> Levels<L> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, keys: &HostKeys, mut link: L, nodes: &mut Vec<Chunk>) {
        for (level, links) in self.0.iter_mut().enumerate() {
            let ends = L::FANOUT.ends(links.len() + 1, link.split_hash(), level + 1);
            links.push(link);
            if !ends {
                return;
            }
            let (node, above) = L::join(keys, mem::take(links));
            nodes.push(node);
            link = above;
        }
        self.0.push(vec![link]);
    }

    /// The link to all that was pushed. A single link needs no node.
    pub fn finish(self, keys: &HostKeys, nodes: &mut Vec<Chunk>) -> Option<L> {
        self.0.into_iter().fold(None, |below, mut links| {
            links.extend(below);
            if links.len() <= 1 {
                return links.pop();
            }
            let (node, above) = L::join(keys, links);
            nodes.push(node);
            Some(above)
        })
    }
}
