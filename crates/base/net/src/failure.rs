//! An error as the payload of a frame.
//!
//! Every release must be able to read that it has to be upgraded. The early ones refuse a head with anything after the
//! message, so the code goes in the bulk.

use cairn_core::{Error, ErrorKind, envelope, error};
use cairn_env::Payload;

pub(crate) fn encode(error: &Error) -> Payload {
    Payload { head: envelope::encode(&(error.kind, &error.message)).into(), bulk: error.code.name().into() }
}

/// A kind of error that a later build has added keeps its text.
pub(crate) fn decode(Payload { head, bulk }: &Payload) -> Error {
    if let Ok((kind, message)) = envelope::decode::<(ErrorKind, String)>(head, "an error") {
        return Error::received(kind, message, &String::from_utf8_lossy(bulk));
    }
    match envelope::decode::<(u32, &str)>(head, "an error") {
        Ok((_, message)) => error!(Newer, "{message}"),
        Err(_) => error!(Newer, "a node sent an error that this build can't read; upgrade Cairn"),
    }
}

#[cfg(test)]
mod tests {
    use cairn_core::{Context, ErrorCode};
    use cairn_env::wire;
    use serde::{Deserialize, Serialize};

    use super::*;

    /// `Error` as release 0.4.0 declares it.
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Released {
        kind: ErrorKind,
        message: String,
    }

    #[test]
    fn a_code_survives_context_and_both_ways_of_sending_it_and_an_early_release_reads_both() {
        let error = Err::<(), _>(error!(NoSuchJob, "none")).context(|| "can't look").unwrap_err();
        let released = || Released { kind: ErrorKind::NotFound, message: "can't look: none".into() };
        assert_eq!(decode(&encode(&error)).code, ErrorCode::NoSuchJob);
        assert_eq!(envelope::decode(&encode(&error).head, "an error"), Ok(released()));

        let reply = wire::encode(&(vec![Err::<(), _>(error.clone()); 2], 7u8));
        assert_eq!(wire::decode(&reply, "test"), Ok((vec![Err::<(), _>(error); 2], 7u8)));
        assert_eq!(wire::decode(&reply, "test"), Ok((vec![Err::<(), _>(released()), Err(released())], 7u8)));
    }

    #[test]
    fn a_code_that_was_sent_is_never_read_from_the_text() {
        let error = error!(Full, "can't write \"notes to the mirror\"");
        assert_eq!(decode(&encode(&error)).code, ErrorCode::Full);
        assert_eq!(decode(&Payload { bulk: "of_a_later_release".into(), ..encode(&error) }), error);
    }
}
