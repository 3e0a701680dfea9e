//! The periods on which a promise rests. To change one is to change `docs/promises.md` or `docs/concepts.md`.
//!
//! Those that only set a pace, or how long a call is waited for, stand beside their code.

use std::time::Duration;

// What has landed stays.

/// The promise: only edits that land closer together than about this can displace each other.
pub const RACE: Duration = Duration::from_secs(2);
/// The check of an edit needs word from a majority of each group in reach that is no older than this.
pub const FRESH: Duration = Duration::from_millis(750);
/// A client's own check is believed if it is no older than this.
pub const FRESH_CHECK: Duration = Duration::from_millis(500);
/// A claim's look that began longer ago may lack edits that have landed since, which a `Publish` would push out.
pub const FRESH_LOOK: Duration = Duration::from_secs(1);
/// An edit that was in the view this long before its rival was saved is put back. Closer ones have raced.
pub const STOOD: Duration = Duration::from_millis(1500);
/// After this long, the late edit has stood too.
pub const LATELY: Duration = Duration::from_secs(5);
/// A starved node says nothing for seconds. A group counts as cut off only when it has been unheard for this long.
pub const OUT_OF_REACH: Duration = Duration::from_secs(5);

// A claim that is abandoned blocks nobody for long.

/// A claim that has been silent for this long has stalled, as has a `Publish` that is not saved in this time.
/// It may then be voided, and is listed among the conflicts.
pub const CLAIM_STALLED: Duration = Duration::from_secs(2);
/// An attempt is ended once its driver has not vouched for it for this long. A driver that is asked has as long to answer.
pub const DRIVER_SILENT: Duration = Duration::from_secs(1);
/// How long an attempt stays pending for its client to make it again.
pub const LINGER: Duration = Duration::from_secs(1);
/// An attempt is in doubt once the group of its witnesses has been unheard for so long.
pub const WITNESSES_UNHEARD: Duration = Duration::from_millis(1200);
/// A pack that is unsaved for so long has stalled. Its writer then seals no more, and relies on no glance for it, so that
/// no rival need wait for it.
pub const PACK_STALLED: Duration = Duration::from_secs(2);

// A write that is refused for good is never saved later.

/// For a seat, a peer that has not answered for this long is out of reach.
pub const SEAT_SILENCE: Duration = Duration::from_millis(1200);
/// Others take it that a seat seals nothing so long after its last call was answered.
pub const LAST_SEAL: Duration = Duration::from_secs(3);

// Outsiders stay out.

/// How far the time of an HTTP request may be from the node's. Its header can be used again for as long.
pub const CLOCK_SKEW: Duration = Duration::from_secs(30);

const _: () = {
    const fn ms(period: Duration) -> u128 {
        period.as_millis()
    }
    assert!(
        ms(FRESH) < ms(STOOD) && ms(FRESH_CHECK) < ms(STOOD) && ms(FRESH_LOOK) < ms(STOOD),
        "every check must see an edit that has stood"
    );
    assert!(ms(STOOD) < ms(RACE), "an edit must be defended by the time that is promised");
    assert!(ms(STOOD) < ms(LATELY), "a late edit must not count as standing sooner than a punctual one");
    assert!(
        2 * ms(DRIVER_SILENT) <= ms(CLAIM_STALLED),
        "a dead driver must be found out in the promised time"
    );
    assert!(ms(LINGER) < ms(CLAIM_STALLED), "an attempt that waits for its client has not stalled");
    assert!(
        ms(WITNESSES_UNHEARD) < ms(OUT_OF_REACH),
        "an attempt must be in doubt before edits go on without its witnesses' group"
    );
    assert!(2 * ms(SEAT_SILENCE) <= ms(LAST_SEAL), "a seat must have stopped by then, even on a slow clock");
};
