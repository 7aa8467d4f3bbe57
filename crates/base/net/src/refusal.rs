//! Turning a connection away with a reason.

use std::{convert::Infallible, io, time::Duration};

use cairn_core::Error;
use tokio::{io::AsyncWriteExt, time::timeout};

use crate::{
    frame::{self, FrameWriter, Kind},
    tls::Stream,
};

/// The connection holds an open file meanwhile, and they are short.
const LIMIT: Duration = Duration::from_millis(500);

/// Fails the first request, and ends the connection.
pub(crate) async fn refuse(mut stream: Stream, reason: &Error) -> io::Result<Infallible> {
    let refusing = async {
        let call = frame::read_header(&mut stream).await?.call;
        let mut writer = FrameWriter::new(&mut stream, LIMIT);
        writer.write(Kind::Failure, call, "", crate::failure::encode(reason)).await?;
        writer.flush().await?;
        stream.shutdown().await?;
        // Closing with bytes unread would reset the connection, and the caller might never see the reason.
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    timeout(LIMIT, refusing).await??;
    Err(io::Error::other(reason.message.clone()))
}
