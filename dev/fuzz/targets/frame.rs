//! The frames inside a TLS connection.
#![no_main]

#[path = "../../../crates/base/net/src/budget.rs"]
mod budget;
#[path = "../../../crates/base/net/src/failure.rs"]
mod failure;
#[path = "../../../crates/base/net/src/frame.rs"]
mod frame;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut stream = bytes;
    tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(async {
        while let Ok(header) = frame::read_header(&mut stream).await
            && let Ok((_, payload)) = frame::read_body(&mut stream, header, |_| {}).await
        {
            assert_eq!(payload.head.len() + payload.bulk.len(), header.payload_bytes());
            let error = failure::decode(&payload);
            assert_eq!(failure::decode(&failure::encode(&error)), error);
        }
    });
});
