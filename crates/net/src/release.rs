//! The release that this process names in its handshakes, and what a client is told by a node of another.

use ogv_core::{Code, Error, Release};

/// Set by tests of an upgrade, in which one build plays both releases.
const PLAYS_NEXT: &str = "OGV_TEST_NEXT_RELEASE";
const HINT: &str = "a client needs a region that runs its release: upgrade the older of the two, or give another region's URL";

pub fn release() -> Release {
    match std::env::var_os(PLAYS_NEXT).is_some_and(|it| !it.is_empty()) {
        true => Release::BUILT.played_next(),
        false => Release::BUILT,
    }
}

/// Why a client of the release `own` gets no connection.
pub fn other_release(own: Release, address: &str) -> Error {
    let message = format!("this is ogv {own}, and the node at {address} runs another release");
    Error::new(Code::UnsupportedVersion, message).with_hint(HINT)
}

/// Whether that is the cause, whatever the code has become. It says nothing of the nodes of other regions.
pub fn is_other_release(error: &Error) -> bool {
    error.hint.as_deref() == Some(HINT)
}

/// Says why no other node stood in for one that is down, and that may have the client's release.
pub fn beside_other_release(mut error: Error) -> Error {
    const NOTE: &str = ", and other nodes run another release";
    if error.code == Code::Unavailable && !error.message.ends_with(NOTE) {
        error.message += NOTE;
    }
    error
}
