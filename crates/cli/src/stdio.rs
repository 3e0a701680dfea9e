//! Standard streams that a parent process has left non-blocking.

use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;

use rustix::event::{PollFd, PollFlags, poll};
use tokio::task::JoinHandle;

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

/// Standard input and output as one socket, and the task that ends once all that was written to it is out.
pub fn as_socket() -> io::Result<(tokio::net::UnixStream, JoinHandle<io::Result<()>>)> {
    let (ours, mut theirs) = UnixStream::pair()?;
    let mut input = theirs.try_clone()?;
    // Not a task, since the runtime would wait for it at the end, and nothing interrupts a read.
    std::thread::spawn(move || {
        io::copy(&mut Patient(io::stdin()), &mut input).ok();
        input.shutdown(Shutdown::Write)
    });
    let output =
        tokio::task::spawn_blocking(move || io::copy(&mut theirs, &mut Patient(io::stdout())).map(drop));
    ours.set_nonblocking(true)?;
    Ok((tokio::net::UnixStream::from_std(ours)?, output))
}
