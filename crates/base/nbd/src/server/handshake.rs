//! The server's side of the handshake.

use cairn_core::{Result, ensure, escape};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use zerocopy::{FromZeros, IntoBytes};

use super::Export;
use crate::protocol::{
    Greeting, MAX_PAYLOAD_BYTES, MAX_STRING_BYTES, OptionReply, OptionRequest, context, export, handshake,
    info, magic, option, option_reply,
};

/// Room for a name, and for many more queries than any client makes.
const MAX_OPTION_BYTES: u32 = 64 << 10;
const EXPORT_FLAGS: u16 = export::HAS_FLAGS | export::READ_ONLY | export::CAN_MULTI_CONN;
const PREFERRED_BLOCK_BYTES: u32 = 4096;
/// What ends the reply to [`option::EXPORT_NAME`], unless the client declines it.
const PADDING: [u8; 124] = [0; 124];
pub const ALLOCATION_ID: u32 = 1;

/// What a client has asked for.
#[derive(Clone, Copy, Default)]
pub struct Terms {
    pub has_structured_replies: bool,
    pub has_allocation: bool,
}

/// The kind and the data of each reply to an option.
type Replies = Vec<(u32, Vec<u8>)>;

/// `None` if the client has left without choosing the export.
pub async fn negotiate(
    from: &mut (impl AsyncBufRead + Unpin),
    to: &mut (impl AsyncWrite + Unpin),
    export: &impl Export,
) -> Result<Option<Terms>> {
    let offered = handshake::FIXED_NEWSTYLE | handshake::NO_ZEROES;
    let greeting =
        Greeting { magic: magic::GREETING.into(), style: magic::OPTION.into(), flags: offered.into() };
    // Whoever only looks whether a server is there hangs up at once.
    let (Ok(()), Ok(flags)) = (to.write_all(greeting.as_bytes()).await, from.read_u32().await) else {
        return Ok(None);
    };
    ensure!(flags & !u32::from(offered) == 0, Invalid, "it doesn't speak NBD: it began with {flags:#010x}");
    let mut terms = Terms::default();
    while !from.fill_buf().await?.is_empty() {
        let mut request = OptionRequest::new_zeroed();
        from.read_exact(request.as_mut_bytes()).await?;
        ensure!(request.magic == magic::OPTION, Invalid, "it sent something else than an option");
        ensure!(request.len <= MAX_OPTION_BYTES, Invalid, "it sent an option of {} bytes", request.len);
        let mut data = vec![0; request.len.get() as usize];
        from.read_exact(&mut data).await?;
        if request.option == option::EXPORT_NAME {
            ensure!(is_name_of(export, &data), Invalid, "it asked for another export, {}", escape(&data));
            let padding = if flags & u32::from(handshake::NO_ZEROES) == 0 { &PADDING[..] } else { &[] };
            to.write_all(&[&size_and_flags(export), padding].concat()).await?;
            return Ok(Some(terms));
        }
        let replies = answer(request.option.get(), &data, export, &mut terms);
        let replies =
            replies.unwrap_or_else(|| refusal(option_reply::ERR_INVALID, "this option is malformed"));
        let mut bytes = Vec::new();
        for (kind, data) in &replies {
            let (magic, kind, len) = (magic::OPTION_REPLY.into(), (*kind).into(), (data.len() as u32).into());
            bytes
                .extend([OptionReply { magic, option: request.option, kind, len }.as_bytes(), data].concat());
        }
        let sent = to.write_all(&bytes).await;
        match (request.option.get(), replies.last()) {
            // The client needn't wait for that reply.
            (option::ABORT, _) => break,
            (option::GO, Some((option_reply::ACK, _))) => return Ok(sent.map(|()| Some(terms))?),
            _ => sent?,
        }
    }
    Ok(None)
}

/// `None` if the option's data is malformed.
fn answer(asked: u32, mut data: &[u8], export: &impl Export, terms: &mut Terms) -> Option<Replies> {
    let unknown =
        || refusal(option_reply::ERR_UNKNOWN, &format!("this server exports only {}", export.name()));
    let mut replies = Replies::new();
    match asked {
        option::ABORT => {}
        option::LIST => {
            let name = export.name().as_bytes();
            replies.push((option_reply::SERVER, [&(name.len() as u32).to_be_bytes(), name].concat()));
        }
        option::STRUCTURED_REPLY => terms.has_structured_replies |= data.is_empty(),
        option::INFO | option::GO => {
            if !is_name_of(export, take_string(&mut data)?) {
                return Some(unknown());
            }
            // Every client gets the same facts, whichever it asks for.
            let requests = u16::from_be_bytes(take(&mut data)?);
            data.split_off(..2 * usize::from(requests))?;
            let block_sizes = [1, PREFERRED_BLOCK_BYTES, MAX_PAYLOAD_BYTES].map(u32::to_be_bytes).concat();
            for (kind, fact) in [(info::BLOCK_SIZE, block_sizes), (info::EXPORT, size_and_flags(export))] {
                replies.push((option_reply::INFO, [&kind.to_be_bytes(), &fact[..]].concat()));
            }
        }
        option::LIST_META_CONTEXT | option::SET_META_CONTEXT => {
            let is_listing = asked == option::LIST_META_CONTEXT;
            terms.has_allocation &= is_listing;
            if !terms.has_structured_replies && !is_listing {
                return Some(refusal(option_reply::ERR_INVALID, "ask for structured replies first"));
            }
            if !is_name_of(export, take_string(&mut data)?) {
                return Some(unknown());
            }
            let count = u32::from_be_bytes(take(&mut data)?);
            let queries: Vec<_> = (0..count).map(|_| take_string(&mut data)).collect::<Option<_>>()?;
            let wants_all = is_listing && (queries.is_empty() || queries.contains(&&b"base:"[..]));
            if data.is_empty() && (wants_all || queries.contains(&context::ALLOCATION.as_bytes())) {
                let id = if is_listing { 0 } else { ALLOCATION_ID };
                replies.push((
                    option_reply::META_CONTEXT,
                    [&id.to_be_bytes(), context::ALLOCATION.as_bytes()].concat(),
                ));
                terms.has_allocation |= !is_listing;
            }
        }
        _ => return Some(refusal(option_reply::ERR_UNSUP, "this server doesn't support that option")),
    }
    replies.push((option_reply::ACK, Vec::new()));
    data.is_empty().then_some(replies)
}

fn refusal(kind: u32, message: &str) -> Replies {
    vec![(kind, message.into())]
}

fn is_name_of(export: &impl Export, name: &[u8]) -> bool {
    name.is_empty() || name == export.name().as_bytes()
}

fn size_and_flags(export: &impl Export) -> Vec<u8> {
    [&export.size().to_be_bytes()[..], &EXPORT_FLAGS.to_be_bytes()].concat()
}

fn take<const LEN: usize>(data: &mut &[u8]) -> Option<[u8; LEN]> {
    data.split_off(..LEN)?.try_into().ok()
}

fn take_string<'a>(data: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = u32::from_be_bytes(take(data)?) as usize;
    data.split_off(..len).filter(|_| len <= MAX_STRING_BYTES)
}
