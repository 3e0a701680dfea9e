//! Messages on a TLS socket: four little-endian bytes of length, then that many bytes.
//!
//! A node has thousands of connections, nearly all idle. So none keeps a buffer between messages.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, BufRead, IoSlice, Write};
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::time::timeout;

use crate::TlsStream;
use crate::activity::Activity;
use crate::tuning::{READ_BYTES, STALLED, TRANSFER_BYTES, WRITE_BYTES};

thread_local! {
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
}

type Session = Arc<Mutex<rustls::Connection>>;

pub(crate) fn split(stream: TlsStream) -> (FrameReader, FrameWriter) {
    let (socket, mut session): (_, rustls::Connection) = match stream {
        TlsStream::Client(stream) => {
            let (socket, session) = stream.into_inner();
            (socket, session.into())
        }
        TlsStream::Server(stream) => {
            let (socket, session) = stream.into_inner();
            (socket, session.into())
        }
    };
    // The writer hands over a bounded piece at a time.
    session.set_buffer_limit(None);
    // The first message may have come with the end of the handshake.
    let unread = decrypt(&mut session, &[]).unwrap_or_default();
    let (session, (read, write)) = (Arc::new(Mutex::new(session)), socket.into_split());
    let reader = FrameReader { socket: read, session: session.clone(), unread, part: Vec::new() };
    (reader, FrameWriter { socket: write, session, pending: Vec::new(), heads: Vec::new(), bytes: 0 })
}

pub(crate) struct FrameReader {
    socket: OwnedReadHalf,
    session: Session,
    /// What has been decrypted, and not yet looked at.
    unread: Bytes,
    /// The start of a frame that came in pieces, with its length.
    part: Vec<u8>,
}

impl FrameReader {
    /// The length of the next frame, which is left to be read. Like every method here, it is cancel-safe, and
    /// gives `None` at the end of the stream.
    pub(crate) async fn length(&mut self, activity: &Activity) -> Option<usize> {
        loop {
            let head = if self.part.is_empty() { &self.unread[..] } else { &self.part[..] };
            if let Some(length) = head.first_chunk() {
                return Some(u32::from_le_bytes(*length) as usize);
            }
            self.take_up_to(4);
            if self.part.len() < 4 {
                poll_fn(|cx| self.poll_fill(cx, activity)).await?;
            }
        }
    }

    /// The frame whose `length` that was.
    pub(crate) async fn body(&mut self, length: usize, activity: &Activity) -> Option<Bytes> {
        let whole = 4 + length;
        if self.part.is_empty() && self.unread.len() >= whole {
            let frame = self.unread.split_to(whole).split_off(4);
            if self.unread.is_empty() {
                self.unread = Bytes::new();
            }
            return Some(frame);
        }
        loop {
            self.take_up_to(whole);
            activity.is_midway.store(length >= TRANSFER_BYTES && self.part.len() < whole, Relaxed);
            if self.part.len() == whole {
                return Some(Bytes::from(std::mem::take(&mut self.part)).split_off(4));
            }
            let filled = poll_fn(|cx| self.poll_fill(cx, activity));
            if length < TRANSFER_BYTES {
                filled.await?;
            } else {
                timeout(STALLED, filled).await.ok()??;
                activity.note_transfer();
            }
        }
    }

    /// Room grows with the bytes received, never with the length that is claimed.
    fn take_up_to(&mut self, wanted: usize) {
        let (missing, room) = (wanted - self.part.len(), self.part.capacity() - self.part.len());
        let count = missing.min(self.unread.len());
        if room < count {
            self.part.reserve_exact(missing.min(self.part.len() + count));
        }
        self.part.extend_from_slice(&self.unread[..count]);
        self.unread = self.unread.slice(count..);
    }

    /// Reads once from the socket. `unread` is empty before, and may be so after.
    fn poll_fill(&mut self, cx: &mut Context, activity: &Activity) -> Poll<Option<()>> {
        SCRATCH.with_borrow_mut(|scratch| {
            let mut received = ReadBuf::new(scratch);
            let outcome = ready!(Pin::new(&mut self.socket).poll_read(cx, &mut received));
            let sealed = outcome.ok().map(|()| received.filled()).filter(|sealed| !sealed.is_empty());
            let plain = sealed.and_then(|sealed| decrypt(&mut self.session.lock(), sealed));
            Poll::Ready(plain.map(|plain| {
                activity.note();
                self.unread = plain;
            }))
        })
    }
}

/// All the text that `session` has once it has taken in `sealed`.
fn decrypt(session: &mut rustls::Connection, mut sealed: &[u8]) -> Option<Bytes> {
    let mut plain = Vec::with_capacity(sealed.len());
    loop {
        let mut reader = session.reader();
        while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
            let count = chunk.len();
            plain.extend_from_slice(chunk);
            reader.consume(count);
        }
        if sealed.is_empty() {
            return Some(plain.into());
        }
        session.read_tls(&mut sealed).ok().filter(|&read| read > 0)?;
        session.process_new_packets().ok()?;
    }
}

pub(crate) struct FrameWriter {
    socket: OwnedWriteHalf,
    session: Session,
    /// Small messages are encrypted together. Each piece of a body follows its own part of `heads`.
    pending: Vec<(Range<usize>, Bytes)>,
    heads: Vec<u8>,
    bytes: usize,
}

impl FrameWriter {
    pub(crate) async fn feed(&mut self, head: &[u8], mut body: Bytes) -> io::Result<()> {
        let length = u32::try_from(head.len() + body.len()).map_err(io::Error::other)?;
        let start = self.heads.len();
        self.heads.extend(length.to_le_bytes().iter().chain(head));
        let mut head = start..self.heads.len();
        self.bytes += head.len();
        while self.bytes + body.len() >= WRITE_BYTES {
            let piece = body.split_to(WRITE_BYTES.saturating_sub(self.bytes));
            self.pending.push((std::mem::take(&mut head), piece));
            self.flush().await?;
        }
        self.bytes += body.len();
        self.pending.push((head, body));
        Ok(())
    }

    /// Encrypts what is pending, which is the only copy that is made of it.
    fn seal(&mut self) -> io::Result<()> {
        let (pending, heads) = (std::mem::take(&mut self.pending), std::mem::take(&mut self.heads));
        self.bytes = 0;
        let pieces = pending.iter().flat_map(|(head, body)| [&heads[head.clone()], &body[..]]);
        let pieces = Vec::from_iter(pieces.map(IoSlice::new));
        let taken = self.session.lock().writer().write_vectored(&pieces)?;
        assert_eq!(taken, pieces.iter().map(|it| it.len()).sum(), "the session's buffer has no limit");
        Ok(())
    }

    pub(crate) async fn flush(&mut self) -> io::Result<()> {
        self.seal()?;
        while self.session.lock().wants_write() {
            let written = self.session.lock().write_tls(&mut Unblocked(&self.socket));
            match written {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    Box::pin(timeout(STALLED, self.socket.writable())).await??;
                }
                written => _ = written?,
            }
        }
        Ok(())
    }
}

/// A socket as rustls writes to it.
struct Unblocked<'a>(&'a OwnedWriteHalf);

impl Write for Unblocked<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        self.0.try_write_vectored(pieces)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
