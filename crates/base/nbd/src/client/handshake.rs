//! Agrees on an export, and on the contexts of its block status.

use cairn_core::{Error, Result, ensure, error, escape};
use zerocopy::{FromBytes, IntoBytes};

use super::{
    ALIGNMENT_BYTES,
    wire::{Wire, broken, demand},
};
use crate::protocol::{
    Greeting, MAX_PAYLOAD_BYTES, MAX_STRING_BYTES, OptionReply, OptionRequest, U16, U32, U64, export,
    handshake, info, magic, option, option_reply,
};

pub struct Agreement {
    pub size_bytes: u64,
    pub most_read_bytes: u32,
    /// Whether a read may demand its reply in one part.
    pub has_whole_replies: bool,
    /// The server's id for each context that was asked for, if it has that one.
    pub contexts: Vec<Option<u32>>,
}

pub fn agree(wire: &mut Wire, export: &str, contexts: &[Option<&str>]) -> Result<Agreement> {
    let names = Vec::from_iter(contexts.iter().flatten().copied());
    let fits = names.iter().chain([&export]).all(|name| name.len() <= MAX_STRING_BYTES);
    ensure!(fits, Invalid, "the name of an export or a bitmap may have {MAX_STRING_BYTES} bytes at most");
    let greeting: Greeting = wire.receive()?;
    ensure!(greeting.magic == magic::GREETING, Io, "this is no NBD server");
    let flags = greeting.flags.get() & (handshake::FIXED_NEWSTYLE | handshake::NO_ZEROES);
    let is_current = greeting.style == magic::OPTION && flags & handshake::FIXED_NEWSTYLE != 0;
    ensure!(is_current, Io, "the server lacks the \"fixed newstyle\" handshake; use a newer one");
    wire.send(&u32::from(flags).to_be_bytes())?;

    let mut ids = vec![None; contexts.len()];
    let unexpected = || broken("a reply that doesn't fit its option");
    if ask(wire, option::STRUCTURED_REPLY, &[], |_, _| Err(unexpected()))?.is_ok() && !names.is_empty() {
        let mut query = [string(export), (names.len() as u32).to_be_bytes().into()].concat();
        query.extend(names.iter().flat_map(|name| string(name)));
        let answer = ask(wire, option::SET_META_CONTEXT, &query, |kind, data| {
            let (id, name) = U32::read_from_prefix(data).map_err(|_| unexpected())?;
            let number = contexts
                .iter()
                .position(|wanted| wanted.map(str::as_bytes) == Some(name))
                .ok_or_else(unexpected)?;
            let is_new = !ids.contains(&Some(id.get())) && ids[number].replace(id.get()).is_none();
            demand(kind == option_reply::META_CONTEXT && is_new, "a repeated context")
        })?;
        if answer.is_err() {
            ids.fill(None);
        }
    }

    let (mut size_bytes, mut most_read_bytes, mut has_whole_replies) = (None, MAX_PAYLOAD_BYTES, false);
    let query = [&string(export), [1, info::BLOCK_SIZE].map(U16::new).as_bytes()].concat();
    ask(wire, option::GO, &query, |kind, data| {
        let (subject, data) =
            U16::read_from_prefix(data).ok().filter(|_| kind == option_reply::INFO).ok_or_else(unexpected)?;
        if subject == info::EXPORT {
            let (size, rest) = U64::read_from_prefix(data).map_err(|_| unexpected())?;
            let (flags, _) = U16::read_from_prefix(rest).map_err(|_| unexpected())?;
            (size_bytes, has_whole_replies) = (Some(size.get()), flags.get() & export::SEND_DF != 0);
        } else if subject == info::BLOCK_SIZE {
            let [least, _, most] = <[U32; 3]>::read_from_bytes(data).map_err(|_| unexpected())?.map(U32::get);
            ensure!(
                ALIGNMENT_BYTES.is_multiple_of(least) && most >= ALIGNMENT_BYTES,
                Io,
                "the server takes only reads of {least} to {most} bytes; let it take those of {ALIGNMENT_BYTES}"
            );
            most_read_bytes = most - most % ALIGNMENT_BYTES;
        }
        Ok(())
    })??;
    let size_bytes = size_bytes.filter(|&size| i64::try_from(size).is_ok());
    Ok(Agreement {
        size_bytes: size_bytes.ok_or_else(|| broken("an export of no valid size"))?,
        most_read_bytes,
        has_whole_replies,
        contexts: ids,
    })
}

fn string(text: &str) -> Vec<u8> {
    [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat()
}

/// Gives `take` the kind and the data of each reply before the last. The inner error is the server's refusal.
fn ask(
    wire: &mut Wire,
    option: u32,
    data: &[u8],
    mut take: impl FnMut(u32, &[u8]) -> Result<()>,
) -> Result<Result<()>> {
    let request =
        OptionRequest { magic: magic::OPTION.into(), option: option.into(), len: (data.len() as u32).into() };
    wire.send(&[request.as_bytes(), data].concat())?;
    loop {
        let reply: OptionReply = wire.receive()?;
        demand(reply.magic == magic::OPTION_REPLY && reply.option == option, "a reply to another option")?;
        let data = wire.receive_text(reply.len.get())?;
        match reply.kind.get() {
            option_reply::ACK => return Ok(Ok(())),
            kind if kind & option_reply::ERROR != 0 => return Ok(Err(refusal(kind, &data))),
            kind => take(kind, &data)?,
        }
    }
}

fn refusal(kind: u32, message: &[u8]) -> Error {
    let why = match kind {
        option_reply::ERR_UNKNOWN => "has no such export",
        option_reply::ERR_TLS_REQD => "demands TLS, which isn't supported; use a Unix socket or a tunnel",
        option_reply::ERR_UNSUP => "is too old to know NBD_OPT_GO",
        _ => "refuses the export",
    };
    error!(Io, "the server {why}{}", quoted(message))
}

/// A server's own words, to follow an error.
pub fn quoted(message: &[u8]) -> String {
    if message.is_empty() {
        String::new()
    } else {
        format!(" ({})", escape(&message[..message.len().min(200)]))
    }
}
