//! Messages on a byte stream: four little-endian bytes of length, then that many bytes.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufWriter, ReadHalf, WriteHalf};

use crate::connection::Activity;
use crate::{Gate, TlsStream};

const BUFFER: usize = 32 << 10;
/// Just under what TLS takes in one write, and TCP sends as one piece.
const WRITE_BUFFER: usize = 56 << 10;

pub(crate) struct FrameReader {
    stream: ReadHalf<TlsStream>,
    buffer: BytesMut,
}

impl FrameReader {
    pub(crate) fn new(stream: ReadHalf<TlsStream>) -> Self {
        Self { stream, buffer: BytesMut::new() }
    }

    /// `None` at the end of the stream, or at a frame past the gate's limit.
    pub(crate) async fn next(&mut self, gate: &Gate, activity: &Activity) -> Option<Bytes> {
        loop {
            let mut missing = 0;
            if let Some((length, body)) = self.buffer.split_first_chunk() {
                let length = u32::from_le_bytes(*length) as usize;
                if length > gate.limit() {
                    return None;
                }
                missing = length.saturating_sub(body.len());
                if missing == 0 {
                    self.buffer.advance(4);
                    let frame = self.buffer.split_to(length).freeze();
                    if length > 8 * BUFFER {
                        // Otherwise an idle connection would keep the largest frame's memory.
                        self.buffer = BytesMut::from(&self.buffer[..]);
                    }
                    return Some(frame);
                }
            }
            if self.buffer.capacity() - self.buffer.len() < BUFFER / 8 {
                // Room grows with the bytes received, never with the length that is claimed.
                self.buffer.reserve(missing.min(self.buffer.len()).max(BUFFER));
            }
            self.stream.read_buf(&mut self.buffer).await.ok().filter(|&read| read > 0)?;
            activity.note();
        }
    }
}

pub(crate) struct FrameWriter(BufWriter<WriteHalf<TlsStream>>);

impl FrameWriter {
    pub(crate) fn new(stream: WriteHalf<TlsStream>) -> Self {
        Self(BufWriter::with_capacity(WRITE_BUFFER, stream))
    }

    pub(crate) async fn feed(&mut self, head: &[u8], body: &[u8]) -> io::Result<()> {
        self.0.write_u32_le(u32::try_from(head.len() + body.len()).map_err(io::Error::other)?).await?;
        self.0.write_all(head).await?;
        self.0.write_all(body).await
    }

    pub(crate) async fn flush(&mut self) -> io::Result<()> {
        self.0.flush().await
    }
}
