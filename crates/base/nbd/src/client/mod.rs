//! A blocking client, which reads, maps and zeroes.
//!
//! Nothing that a server says is trusted to be well formed. No length of its choosing is allocated, and a read succeeds
//! only if each byte was given exactly once. After any error the client must be dropped.

mod address;
mod handshake;
#[cfg(test)]
mod tests;
mod wire;

use std::{
    io,
    ops::Range,
    time::{Duration, Instant},
};

use cairn_core::{Context, Error, Result, error};
use zerocopy::{FromBytes, IntoBytes};

pub use self::address::Address;
use self::{
    handshake::{Agreement, quoted},
    wire::{Wire, broken, demand},
};
use crate::protocol::{
    Descriptor, Request, SimpleReply, StructuredReply, U16, U32, U64, command, magic, reply,
};

/// Every range starts at a multiple of this, and ends at one or at the export's end.
pub const ALIGNMENT_BYTES: u32 = 4096;
/// More than QEMU works on at once. They fit any socket's buffer, so sending never waits for the replies to be read.
const READS_IN_FLIGHT: usize = 512;
/// Longer reads are split, so that the server's disk works on some while others are sent.
const READ_BYTES: u32 = 512 << 10;
/// The most that one request maps. Its length has 32 bits.
const STATUS_BYTES: u64 = 1 << 30;
/// The parts of one reply to a read. It allows one for each sector.
const MAX_PARTS: usize = 2048;
/// QEMU drops a client whose handshake takes ten seconds, as that of a paused process does. A server that refuses is quicker than this.
const SLOW_HANDSHAKE: Duration = Duration::from_secs(1);

pub struct Client {
    address: Address,
    wire: Wire,
    agreed: Agreement,
    last_cookie: u64,
    has_refused: bool,
}

/// A read that has been sent.
struct Pending<'b> {
    offset: u64,
    bytes: &'b mut [u8],
    /// So much of its start has come, and these other ranges.
    head: usize,
    strays: Vec<Range<usize>>,
    parts: usize,
}

/// The header of a reply, or of one part of it.
struct Part {
    cookie: u64,
    /// The kind and the length. A simple reply has neither.
    structure: Option<(u16, u32)>,
    is_last: bool,
}

impl Client {
    /// `contexts` are those to ask for, which [`Client::block_status`] knows by their numbers in this list.
    /// The server has `patience` for each answer.
    pub fn connect(address: &Address, contexts: &[Option<&str>], patience: Duration) -> Result<Self> {
        let open = || -> Result<_> {
            let mut wire = Wire::connect(&address.server, patience)?;
            let agreed = handshake::agree(&mut wire, &address.export, contexts)?;
            Ok(Self { address: address.clone(), wire, agreed, last_cookie: 0, has_refused: false })
        };
        let began = Instant::now();
        let opened = open().or_else(|error| match (SLOW_HANDSHAKE..patience).contains(&began.elapsed()) {
            true => open().or(Err(error)),
            false => Err(error),
        });
        opened.context(|| format!("can't open {address}"))
    }

    pub fn size_bytes(&self) -> u64 {
        self.agreed.size_bytes
    }

    /// Whether the server has the context with this number in the list that was asked for. It leaves one out without an error.
    pub fn has_context(&self, number: usize) -> bool {
        self.agreed.contexts.get(number).is_some_and(Option::is_some)
    }

    /// Whether the server itself has answered a request with an error, which silence or a broken connection isn't.
    pub fn has_refused(&self) -> bool {
        self.has_refused
    }

    /// Fills `bytes` with the `ranges`, one after another.
    pub fn read(&mut self, ranges: &[Range<u64>], bytes: &mut [u8]) -> Result<()> {
        assert_eq!(ranges.iter().map(|range| range.end - range.start).sum::<u64>(), bytes.len() as u64);
        self.read_ranges(ranges, bytes).context(|| format!("can't read {}", self.address))
    }

    /// Has the server make the `ranges` zeros. Each is shorter than 4 GiB.
    pub fn zero(&mut self, ranges: &[Range<u64>]) -> Result<()> {
        let mut lots = ranges.chunks(READS_IN_FLIGHT);
        lots.try_for_each(|lot| self.zero_at_once(lot)).context(|| format!("can't write to {}", self.address))
    }

    fn zero_at_once(&mut self, ranges: &[Range<u64>]) -> Result<()> {
        let mut pending =
            Vec::from_iter(ranges.iter().map(|it| self.request(command::WRITE_ZEROES, it.clone())));
        self.wire.renew_patience();
        self.wire.send(pending.as_bytes())?;
        while !pending.is_empty() {
            let Part { cookie, structure, is_last } = self.next_part()?;
            demand(is_last && matches!(structure, None | Some((reply::NONE, 0))), "data for a write")?;
            let number = pending.iter().position(|request| request.cookie == cookie);
            pending.swap_remove(number.ok_or_else(|| broken("a reply to no request"))?);
        }
        Ok(())
    }

    /// Calls `visit` with a context's number, a range and its flags. For each context that the server has, the ranges
    /// come in order and cover `range` exactly.
    pub fn block_status(
        &mut self,
        range: Range<u64>,
        mut visit: impl FnMut(usize, Range<u64>, u32),
    ) -> Result<()> {
        let reached =
            self.agreed.contexts.iter().map(|id| if id.is_some() { range.start } else { range.end });
        let mut reached = Vec::from_iter(reached);
        self.wire.renew_patience();
        while let Some(start) = reached.iter().copied().min().filter(|&start| start < range.end) {
            self.ask_status(
                start..range.end.min(start.saturating_add(STATUS_BYTES)),
                &mut reached,
                &mut visit,
            )
            .context(|| format!("can't map the blocks of {}", self.address))?;
        }
        Ok(())
    }

    fn read_ranges(&mut self, ranges: &[Range<u64>], mut bytes: &mut [u8]) -> Result<()> {
        let most = self.agreed.most_read_bytes.min(READ_BYTES);
        let mut unsent = ranges.iter().flat_map(|range| {
            range.clone().step_by(most as usize).map(|start| start..range.end.min(start + u64::from(most)))
        });
        // The reads by their cookies, from the first on.
        let (first, mut reads, mut in_flight) = (self.last_cookie + 1, Vec::with_capacity(ranges.len()), 0);
        let mut requests = Vec::new();
        self.wire.renew_patience();
        loop {
            // Topping up by halves takes few system calls.
            if in_flight <= READS_IN_FLIGHT / 2 {
                for range in unsent.by_ref().take(READS_IN_FLIGHT - in_flight) {
                    let (offset, len) = (range.start, (range.end - range.start) as usize);
                    let bytes = bytes.split_off_mut(..len).expect("the lengths agree");
                    reads.push(Some(Pending { offset, bytes, head: 0, strays: Vec::new(), parts: 0 }));
                    requests.push(self.request(command::READ, range));
                }
                in_flight += requests.len();
                self.wire.send(requests.as_bytes())?;
                requests.clear();
            }
            if in_flight == 0 {
                return Ok(());
            }
            let part = self.next_part()?;
            let place =
                usize::try_from(part.cookie.wrapping_sub(first)).ok().and_then(|at| reads.get_mut(at));
            let unknown = || broken("a reply to no request");
            let place = place.ok_or_else(unknown)?;
            let read = place.as_mut().ok_or_else(unknown)?;
            read.take(&mut self.wire, &part)?;
            if part.is_last {
                demand(read.is_filled(), "a reply that doesn't give each byte once")?;
                (*place, in_flight) = (None, in_flight - 1);
                self.wire.renew_patience();
            }
        }
    }

    /// A reply may cover less than was asked or more, and another length for each context.
    fn ask_status(
        &mut self,
        range: Range<u64>,
        reached: &mut [u64],
        visit: &mut impl FnMut(usize, Range<u64>, u32),
    ) -> Result<()> {
        let request = self.request(command::BLOCK_STATUS, range.clone());
        self.wire.send(request.as_bytes())?;
        let mut awaited = self.agreed.contexts.clone();
        loop {
            let part = self.next_part()?;
            demand(part.cookie == self.last_cookie, "a reply to no request")?;
            match part.structure {
                Some((reply::NONE, 0)) if part.is_last => {}
                Some((reply::BLOCK_STATUS, len @ 12..)) if len % 8 == 4 => {
                    let id = self.wire.receive::<U32>()?.get();
                    let number = awaited.iter().position(|&awaited| awaited == Some(id));
                    let number = number.ok_or_else(|| broken("an unknown or repeated context"))?;
                    awaited[number] = None;
                    let mut end = range.start;
                    for _ in 0..len / 8 {
                        let Descriptor { len, flags } = self.wire.receive()?;
                        demand(len != 0, "an empty extent")?;
                        end = range.end.min(end + u64::from(len.get()));
                        if end > reached[number] {
                            visit(number, reached[number]..end, flags.get());
                            reached[number] = end;
                        }
                    }
                }
                _ => return Err(broken("a reply that is no block status")),
            }
            if part.is_last {
                return demand(awaited.iter().all(Option::is_none), "a block status that lacks a context");
            }
        }
    }

    fn request(&mut self, command: u16, range: Range<u64>) -> Request {
        self.last_cookie += 1;
        // QEMU otherwise takes a reply's holes from its map of zeros, which a running guest's write can overtake.
        let wants_one_part = command == command::READ && self.agreed.has_whole_replies;
        Request {
            magic: magic::REQUEST.into(),
            flags: U16::new(if wants_one_part { command::FLAG_DF } else { 0 }),
            command: command.into(),
            cookie: self.last_cookie.into(),
            offset: range.start.into(),
            len: u32::try_from(range.end - range.start).expect("a request is shorter than 4 GiB").into(),
        }
    }

    /// It fails if the part is the server's report of an error.
    fn next_part(&mut self) -> Result<Part> {
        let first: U32 = self.wire.receive()?;
        if first == magic::SIMPLE_REPLY {
            let SimpleReply { error, cookie, .. } = self.wire.receive_after(first.as_bytes())?;
            let part = Part { cookie: cookie.get(), structure: None, is_last: true };
            self.has_refused |= error != 0;
            return if error == 0 { Ok(part) } else { Err(reported(error, &[])) };
        }
        demand(first == magic::STRUCTURED_REPLY, "bytes that are no reply")?;
        let StructuredReply { flags, kind, cookie, len, .. } = self.wire.receive_after(first.as_bytes())?;
        if kind.get() & reply::ERROR_BIT != 0 {
            let data = self.wire.receive_text(len.get())?;
            let parsed = U32::read_from_prefix(&data).ok().and_then(|(number, rest)| {
                let (len, message) = U16::read_from_prefix(rest).ok()?;
                Some(reported(number, message.get(..len.get().into())?))
            });
            self.has_refused |= parsed.is_some();
            return Err(parsed.unwrap_or_else(|| broken("a malformed error")));
        }
        let is_last = flags.get() & reply::FLAG_DONE != 0;
        Ok(Part { cookie: cookie.get(), structure: Some((kind.get(), len.get())), is_last })
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        let request = self.request(command::DISC, 0..0);
        self.wire.send(request.as_bytes()).ok();
    }
}

impl Pending<'_> {
    /// Receives what follows the header `part`.
    fn take(&mut self, wire: &mut Wire, part: &Part) -> Result<()> {
        match part.structure {
            None => wire.fill(self.claim(self.offset, self.bytes.len() as u32)?),
            Some((reply::NONE, 0)) if part.is_last => Ok(()),
            Some((reply::OFFSET_DATA, len @ 9..)) => {
                let offset = wire.receive::<U64>()?.get();
                wire.fill(self.claim(offset, len - 8)?)
            }
            Some((reply::OFFSET_HOLE, 12)) => {
                let (offset, len) = (wire.receive::<U64>()?.get(), wire.receive::<U32>()?.get());
                self.claim(offset, len).map(|hole| hole.fill(0))
            }
            Some(_) => Err(broken("a reply that is no data")),
        }
    }

    fn claim(&mut self, offset: u64, len: u32) -> Result<&mut [u8]> {
        self.parts += 1;
        demand(self.parts <= MAX_PARTS, "a reply of too many parts")?;
        let outside = || broken("data that wasn't asked for");
        let start = offset
            .checked_sub(self.offset)
            .and_then(|start| usize::try_from(start).ok())
            .ok_or_else(outside)?;
        let range = start..start.saturating_add(len as usize);
        if range.start == self.head && self.strays.is_empty() {
            self.head = range.end;
        } else {
            self.strays.push(range.clone());
        }
        self.bytes.get_mut(range).ok_or_else(outside)
    }

    fn is_filled(&mut self) -> bool {
        self.strays.sort_unstable_by_key(|range| range.start);
        self.strays.iter().try_fold(self.head, |end, range| (range.start == end).then_some(range.end))
            == Some(self.bytes.len())
    }
}

fn reported(number: U32, message: &[u8]) -> Error {
    error!(Io, "the server reports: {}{}", io::Error::from_raw_os_error(number.get() as i32), quoted(message))
}
