//! Standard streams that a parent process has left non-blocking.

use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsFd;

use rustix::event::{PollFd, PollFlags, poll};

/// Waits where the stream would block. Clearing its flag instead would change it for the parent too.
pub struct Patient<T>(pub T);

impl<T: AsFd> Patient<T> {
    fn when<R>(&mut self, ready: PollFlags, mut step: impl FnMut(&mut T) -> io::Result<R>) -> io::Result<R> {
        loop {
            match step(&mut self.0) {
                Err(cause) if cause.kind() == ErrorKind::WouldBlock => {
                    rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&self.0, ready)], None))?;
                }
                done => return done,
            }
        }
    }
}

impl<T: Write + AsFd> Write for Patient<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.when(PollFlags::OUT, |stream| stream.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.when(PollFlags::OUT, Write::flush)
    }
}

impl<T: Read + AsFd> Read for Patient<T> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.when(PollFlags::IN, |stream| stream.read(bytes))
    }
}
