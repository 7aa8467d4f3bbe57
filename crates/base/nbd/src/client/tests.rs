use std::{
    io::{Read, Write},
    net::TcpListener,
    os::{fd::OwnedFd, unix::net::UnixListener},
    path::Path,
    process::{Child, Command},
    thread,
};

use zerocopy::FromZeros;

use super::*;
use crate::protocol::{OptionRequest, context, option, option_reply};

const PATIENCE: Duration = Duration::from_secs(60);

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and(self.0.wait()).ok();
    }
}

/// The server inherits a socket that already listens, so there is nothing to wait for.
fn serve(folder: &Path, listener: impl Into<OwnedFd>, command: &str) -> Running {
    let script = format!("LISTEN_PID=$$ LISTEN_FDS=1 exec {command} 3<&0 </dev/null");
    Running(
        Command::new("sh").args(["-c", &script]).current_dir(folder).stdin(listener.into()).spawn().unwrap(),
    )
}

fn ranges_with(client: &mut Client, context: usize, flag: u32) -> Vec<Range<u64>> {
    let mut found = Vec::new();
    let visit =
        |number, range, flags| found.extend((number == context && flags & flag != 0).then_some(range));
    client.block_status(0..client.size_bytes(), visit).unwrap();
    found
}

#[test]
fn qemu_gives_its_bytes_its_zeros_and_its_bitmap() {
    let folder = tempfile::tempdir().unwrap();
    let make = "qemu-img create -q -f qcow2 d 8M && qemu-io -c 'write -q -P 1 0 2M' d && qemu-img bitmap --add -g 4096 d b \
        && qemu-io -c 'write -q -P 2 8k 4k' -c 'write -q -P 3 4M 64k' d";
    assert!(Command::new("sh").args(["-c", make]).current_dir(&folder).status().unwrap().success());
    let socket = folder.path().join("s");
    let _server = serve(folder.path(), UnixListener::bind(&socket).unwrap(), "qemu-nbd -r -t -x e -B b d");
    let refusal = Client::connect(&Address::unix(&socket, "other"), &[], PATIENCE).err().unwrap();
    assert!(refusal.message.contains("no such export"), "{refusal}");
    let contexts = [context::ALLOCATION, "qemu:dirty-bitmap:gone", "qemu:dirty-bitmap:b"].map(Some);
    let mut client = Client::connect(&Address::unix(&socket, "e"), &contexts, PATIENCE).unwrap();
    assert_eq!([0, 1, 2].map(|number| client.has_context(number)), [true, false, true]);
    let late = 4 << 20..(4 << 20) + 65536;
    assert_eq!(ranges_with(&mut client, 0, context::STATE_ZERO), [2 << 20..late.start, late.end..8 << 20]);
    assert_eq!(ranges_with(&mut client, 2, context::STATE_DIRTY), [8192..12288, late]);
    let mut bytes = vec![9; 5 << 20];
    client.read(&[0..3 << 20, 4 << 20..6 << 20], &mut bytes).unwrap();
    let runs = Vec::from_iter(bytes.chunk_by(u8::eq).map(|run| (run[0], run.len() >> 10)));
    assert_eq!(runs, [(1, 8), (2, 4), (1, 2036), (0, 1024), (3, 64), (0, 1984)]);
}

#[test]
fn a_read_doesnt_rest_on_qemus_map_of_zeros() {
    let folder = tempfile::tempdir().unwrap();
    let _servers = [
        // With an empty list, its map calls all of the pattern zeros.
        ("disk", "nbdkit -f --filter=extentlist pattern 8192 extentlist=/dev/null"),
        ("s", "qemu-nbd -r -t -f raw 'nbd+unix:///?socket=disk'"),
    ]
    .map(|(name, command)| {
        serve(folder.path(), UnixListener::bind(folder.path().join(name)).unwrap(), command)
    });
    let mut client = Client::connect(&Address::unix(folder.path().join("s"), ""), &[], PATIENCE).unwrap();
    let (mut bytes, range) = ([0; 4096], 4096..8192);
    client.read(&[range], &mut bytes).unwrap();
    assert_eq!(bytes[..8], 4096u64.to_be_bytes());
}

#[test]
fn nbdkit_is_read_over_tcp_within_its_limits_with_either_kind_of_reply() {
    for replies in ["", "--no-sr"] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = format!("nbd://{}", listener.local_addr().unwrap()).parse().unwrap();
        let command = format!(
            "nbdkit -f {replies} --filter=blocksize-policy pattern 4000008 blocksize-maximum=8k blocksize-error-policy=error"
        );
        let _server = serve(Path::new("/"), listener, &command);
        let mut client = Client::connect(&address, &[Some(context::ALLOCATION)], PATIENCE).unwrap();
        assert_eq!(client.has_context(0), replies.is_empty());
        let mut bytes = vec![0; 4_000_008];
        client.read(&[0..4096, 4096..client.size_bytes()], &mut bytes).unwrap();
        assert!(
            bytes.as_chunks().0.iter().map(|&word| u64::from_be_bytes(word)).eq((0..4_000_008).step_by(8))
        );
    }
}

#[test]
fn a_handshake_that_was_dropped_for_being_slow_is_begun_again() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("nbd://{}", listener.local_addr().unwrap()).parse().unwrap();
    let client = thread::spawn(move || Client::connect(&address, &[], PATIENCE).map(|it| it.size_bytes()));
    let first = listener.accept().unwrap();
    thread::sleep(SLOW_HANDSHAKE);
    drop(first);
    let _server = serve(Path::new("/"), listener, "nbdkit -f pattern 8192");
    assert_eq!(client.join().unwrap().unwrap(), 8192);
}

/// What `act` makes of a server that has two contexts, and answers the first request with the pieces of `answer`.
fn against(
    answer: impl IntoIterator<Item = Vec<u8>> + Send,
    act: impl FnOnce(&mut Client) -> Result<()>,
) -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let socket = folder.path().join("s");
    let listener = UnixListener::bind(&socket).unwrap();
    let server = move || -> io::Result<()> {
        let mut stream = listener.accept()?.0;
        stream.write_all(b"NBDMAGICIHAVEOPT\0\x03").and(stream.read_exact(&mut [0; 4]))?;
        let mut asked = OptionRequest::new_zeroed();
        while asked.option != option::GO {
            stream.read_exact(asked.as_mut_bytes())?;
            stream.read_exact(&mut vec![0; asked.len.get() as usize])?;
            let replies: &[(u32, &[u8])] = match asked.option.get() {
                option::GO => &[(option_reply::INFO, b"\0\0\0\0\0\0\0\0\x20\0\0\x03")],
                option::SET_META_CONTEXT => &[(4, b"\0\0\0\x01a"), (4, b"\0\0\0\x02b")],
                _ => &[],
            };
            for (kind, data) in replies.iter().chain(&[(option_reply::ACK, &[][..])]) {
                let fields = [asked.option.get(), *kind, data.len() as u32].map(U32::new);
                stream.write_all(&[&magic::OPTION_REPLY.to_be_bytes(), fields.as_bytes(), data].concat())?;
            }
        }
        stream.read_exact(Request::new_zeroed().as_mut_bytes())?;
        answer.into_iter().try_for_each(|piece| stream.write_all(&piece))?;
        stream.shutdown(std::net::Shutdown::Write)?;
        io::copy(&mut stream, &mut io::sink()).map(drop)
    };
    thread::scope(|scope| {
        scope.spawn(server);
        act(&mut Client::connect(&Address::unix(&socket, ""), &["a", "b"].map(Some), PATIENCE).unwrap())
    })
}

/// One part of a reply to the request with this cookie. Its data are 32-bit words.
fn part(cookie: u32, is_last: bool, kind: u16, words: &[u32]) -> Vec<u8> {
    let header = [
        magic::STRUCTURED_REPLY,
        u32::from(is_last) << 16 | u32::from(kind),
        0,
        cookie,
        words.len() as u32 * 4,
    ];
    header.iter().chain(words).flat_map(|word| word.to_be_bytes()).collect()
}

fn read_eight(client: &mut Client) -> Result<()> {
    let (mut bytes, range) = ([9; 8], 4096..4104);
    client.read(&[range], &mut bytes).map(|()| assert_eq!(bytes, [0, 0, 0, 0, 0, 0, 0, 7]))
}

#[test]
fn only_an_error_that_the_server_reports_is_a_refusal() {
    let error = part(1, true, reply::ERROR_BIT | 1, &[22, 0]);
    for (answer, is_refusal) in [(vec![error], true), (vec![], false), (vec![vec![7; 20]], false)] {
        let map = |client: &mut Client| {
            assert!(client.block_status(0..4096, |_, _, _| {}).is_err());
            assert_eq!(client.has_refused(), is_refusal);
            Ok(())
        };
        against(answer, map).unwrap();
    }
}

#[test]
fn a_read_fails_unless_each_byte_comes_exactly_once() {
    let data = |is_last, offset| part(1, is_last, reply::OFFSET_DATA, &[0, offset, 7]);
    let hole = |is_last, offset, len| part(1, is_last, reply::OFFSET_HOLE, &[0, offset, len]);
    against([data(false, 4100), hole(true, 4096, 4)], read_eight).unwrap();
    let huge = |kind| [&part(1, true, kind, &[])[..16], &[255; 4], &4096u64.to_be_bytes()].concat();
    for (answer, expected) in [
        (vec![data(true, 4100)], "each byte once"),
        (vec![data(false, 4100), data(true, 4100)], "each byte once"),
        (vec![part(1, true, reply::NONE, &[])], "each byte once"),
        (vec![data(true, 4092)], "wasn't asked for"),
        (vec![hole(true, 4096, u32::MAX)], "wasn't asked for"),
        (vec![huge(reply::OFFSET_DATA)], "wasn't asked for"),
        (vec![huge(reply::ERROR)], "a message of 4294967295 bytes"),
        (vec![hole(false, 4096, 0); 3000], "too many parts"),
        (vec![part(2, true, reply::OFFSET_HOLE, &[0, 4096, 8])], "no request"),
        (vec![part(1, true, reply::ERROR, &[5, 0x0002_6f68])], "(os error 5) (oh)"),
        (vec![part(1, true, reply::ERROR, &[5, u32::MAX])], "malformed error"),
        (vec![b"HTTP/1.1 400".into()], "no reply"),
        (vec![data(false, 4100)], "closed the connection"),
    ] {
        let error = against(answer, read_eight).unwrap_err();
        assert!(error.message.contains(expected), "{error} lacks {expected:?}");
    }
}

#[test]
fn a_block_status_covers_its_range_once_in_each_context_or_fails() {
    let status = |cookie, is_last, words: &[u32]| part(cookie, is_last, reply::BLOCK_STATUS, words);
    let uneven = [
        status(1, false, &[2, 512, 1]),
        status(1, true, &[1, 4096, 2]),
        status(2, false, &[1, 3584, 2, u32::MAX, 0]),
        status(2, true, &[2, 7680, 0]),
    ];
    let mut seen = Vec::new();
    against(uneven, |client| {
        client.block_status(0..8192, |number, range, flags| seen.push((number, range, flags)))
    })
    .unwrap();
    assert_eq!(seen, [(1, 0..512, 1), (0, 0..4096, 2), (0, 4096..8192, 0), (1, 512..8192, 0)]);
    for (words, expected) in [
        (&[1, 8192, 0][..], "lacks a context"),
        (&[1, 0, 0], "empty extent"),
        (&[3, 8192, 0], "unknown or repeated"),
        (&[1], "no block status"),
    ] {
        let error = against([status(1, true, words)], |client| client.block_status(0..8192, |_, _, _| ()))
            .unwrap_err();
        assert!(error.message.contains(expected), "{error} lacks {expected:?}");
    }
}

#[test]
fn a_server_that_drips_bytes_runs_out_of_time() {
    let endless = part(1, false, reply::OFFSET_HOLE, &[0, 4096, 0]).into_iter().cycle();
    let drops = endless.inspect(|_| thread::sleep(Duration::from_millis(5))).map(|byte| vec![byte]);
    let error = against(drops, |client| {
        client.wire.patience = Duration::from_millis(100);
        read_eight(client)
    });
    assert!(error.unwrap_err().message.contains("didn't answer within"));
}
