//! The same calls as gRPC streams over the same TLS, to measure against plain frames.
//!
//! A call is one stream each way: a message with the method and head, then the bulk bytes in one message.

use std::{convert::Infallible, sync::Arc};

use bytes::{Buf, BufMut, Bytes};
use cairn_core::{Principal, Result, envelope, error};
use cairn_env::{Endpoint, Handler, Network, Payload};
use futures::{
    FutureExt,
    future::BoxFuture,
    stream::{self, Iter},
};
use hyper::{Uri, http::uri::PathAndQuery};
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tonic::{
    Request, Response, Status, Streaming,
    codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder},
    transport::Channel,
};

use crate::{Identity, Server, budget::Lane, tls};

const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;
const FRAME_BYTES: u32 = 1 << 20;

struct Raw;

impl Codec for Raw {
    type Encode = Bytes;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for Raw {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, item: Bytes, out: &mut EncodeBuf<'_>) -> Result<(), Status> {
        out.put(item);
        Ok(())
    }
}

impl Decoder for Raw {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, input: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(input.copy_to_bytes(input.remaining())))
    }
}

async fn receive(mut messages: Streaming<Bytes>) -> Result<Payload, Status> {
    let head = messages.message().await?.unwrap_or_default();
    let bulk = messages.message().await?.unwrap_or_default();
    // Reading to the end keeps HTTP/2 from resetting the stream.
    messages.message().await?;
    Ok(Payload { head, bulk })
}

pub struct GrpcNetwork {
    connector: TlsConnector,
    channels: Mutex<FxHashMap<(Arc<str>, Lane), Channel>>,
}

impl GrpcNetwork {
    pub fn new(identity: &Identity) -> Result<Arc<Self>> {
        let connector = tls::connector(&identity.authority, Some(identity))?;
        Ok(Arc::new(Self { connector, channels: Mutex::default() }))
    }

    fn channel(&self, address: Arc<str>) -> Channel {
        let connector = self.connector.clone();
        tonic::transport::Endpoint::from_static("http://node.cairn")
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(FRAME_BYTES)
            .connect_with_connector_lazy(tower::service_fn(move |_: Uri| {
                let (connector, address) = (connector.clone(), address.clone());
                async move {
                    let (stream, _) = tls::connect(&connector, TcpStream::connect(&*address).await?).await?;
                    std::io::Result::Ok(TokioIo::new(stream))
                }
            }))
    }
}

impl Network for GrpcNetwork {
    fn call(
        &self,
        to: &Endpoint,
        method: &'static str,
        request: Payload,
    ) -> BoxFuture<'static, Result<Payload>> {
        let key = (to.address.clone(), Lane::of(request.bulk.len()));
        let channel =
            self.channels.lock().entry(key).or_insert_with(|| self.channel(to.address.clone())).clone();
        let call = async move {
            let mut client = tonic::client::Grpc::new(channel).max_decoding_message_size(Payload::MAX_BYTES);
            client.ready().await.map_err(|cause| Status::unavailable(cause.to_string()))?;
            let path = PathAndQuery::try_from(format!("/cairn/{method}")).expect("method names are plain");
            let messages = Request::new(stream::iter([request.head, request.bulk]));
            receive(client.streaming(messages, path, Raw).await?.into_inner()).await
        };
        Box::pin(call.map(|reply| {
            reply.map_err(|status| {
                envelope::decode(status.details(), "an error")
                    .unwrap_or_else(|_| error!(Unavailable, "{status}"))
            })
        }))
    }
}

type Replies = Iter<std::array::IntoIter<Result<Bytes, Status>, 2>>;

async fn answer(
    handler: Arc<dyn Handler>,
    peer: Principal,
    method: String,
    request: Request<Streaming<Bytes>>,
) -> Result<Response<Replies>, Status> {
    match handler.handle(peer, &method, receive(request.into_inner()).await?).await {
        Ok(Payload { head, bulk }) => Ok(Response::new(stream::iter([Ok(head), Ok(bulk)]))),
        Err(error) => Err(Status::with_details(tonic::Code::Aborted, "", envelope::encode(&error).into())),
    }
}

pub async fn serve(server: Server, handler: Arc<dyn Handler>) {
    while let Ok((socket, _)) = server.listener.accept().await {
        let (acceptor, handler) = (server.acceptor.clone(), handler.clone());
        tokio::spawn(async move {
            let Ok((stream, peer)) = tls::accept(&acceptor, socket).await else { return };
            let service =
                hyper::service::service_fn(move |request: hyper::Request<hyper::body::Incoming>| {
                    let (handler, method) = (handler.clone(), request.uri().path().replace("/cairn/", ""));
                    async move {
                        let answer = tower::service_fn(move |request| {
                            answer(handler.clone(), peer, method.clone(), request)
                        });
                        let mut grpc =
                            tonic::server::Grpc::new(Raw).max_decoding_message_size(Payload::MAX_BYTES);
                        Ok::<_, Infallible>(grpc.streaming(answer, request).await)
                    }
                });
            let _ = hyper::server::conn::http2::Builder::new(TokioExecutor::new())
                .initial_stream_window_size(STREAM_WINDOW_BYTES)
                .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
                .max_frame_size(FRAME_BYTES)
                .serve_connection(TokioIo::new(stream), service)
                .await;
        });
    }
}
