//! Sends messages with a descriptor over a pair of sockets.

use std::{
    io::{IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
};

use rustix::{
    io::{Errno, Result, retry_on_intr},
    net::{
        AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
        SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recvmsg, sendmsg, socketpair,
    },
};

pub fn pair() -> Result<(OwnedFd, OwnedFd)> {
    socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)
}

/// The id of the process at the other end. It is zero if this namespace can't see that, which rustix's type can't hold.
pub fn peer_process(socket: BorrowedFd) -> std::io::Result<u32> {
    let (mut peer, mut len) =
        (libc::ucred { pid: 0, uid: 0, gid: 0 }, size_of::<libc::ucred>() as libc::socklen_t);
    // SAFETY: the kernel writes at most `len` bytes to `peer`, for which any bytes are valid.
    let code = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_PEERCRED,
            (&raw mut peer).cast(),
            &mut len,
        )
    };
    if code == 0 { Ok(peer.pid as u32) } else { Err(std::io::Error::last_os_error()) }
}

pub fn send(socket: &impl AsFd, message: &[u8], file: Option<BorrowedFd>) -> Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut passed = SendAncillaryBuffer::new(&mut space);
    if file.is_some() {
        passed.push(SendAncillaryMessage::ScmRights(file.as_slice()));
    }
    retry_on_intr(|| sendmsg(socket, &[IoSlice::new(message)], &mut passed, SendFlags::NOSIGNAL)).map(drop)
}

/// It fails once the other end is closed. The descriptor is missing if this process has too many open.
pub fn receive<const LEN: usize>(socket: &OwnedFd) -> Result<([u8; LEN], Option<OwnedFd>)> {
    let (mut message, mut space) = ([0; LEN], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut passed = RecvAncillaryBuffer::new(&mut space);
    let received = retry_on_intr(|| {
        recvmsg(socket, &mut [IoSliceMut::new(&mut message)], &mut passed, RecvFlags::CMSG_CLOEXEC)
    })?;
    let file = passed.drain().find_map(|passed| match passed {
        RecvAncillaryMessage::ScmRights(mut files) => files.next(),
        _ => None,
    });
    if received.bytes == LEN { Ok((message, file)) } else { Err(Errno::PIPE) }
}
