//! Bounds the work in hand, and shares it out so that one greedy key cannot starve the rest.

use std::sync::Arc;

use ogv_core::api::Call;
use ogv_core::{PublicKey, Result, fail};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// A small request is one unit.
const UNITS: u32 = 16_384;
const UNITS_FOR_ONE_KEY: u32 = 4096;
const BYTES_PER_UNIT: usize = 32 << 10;
/// A call that may look at many files.
const SWEEP_UNITS: u32 = 32;

#[derive(Default)]
pub struct Limiter(Mutex<InHand>);

#[derive(Default)]
struct InHand {
    total: u32,
    by_key: FxHashMap<PublicKey, u32>,
}

pub struct Permit {
    limiter: Arc<Limiter>,
    key: PublicKey,
    units: u32,
}

impl Limiter {
    /// Once half of the room is taken, the rest is kept for keys that hold less than an even share of it.
    pub fn admit(self: &Arc<Self>, key: PublicKey, call: &Call) -> Result<Permit> {
        let units = units(call);
        let mut in_hand = self.0.lock();
        let held = in_hand.by_key.get(&key).copied().unwrap_or(0);
        let even_share = UNITS / 2 / (in_hand.by_key.len() as u32 + 1);
        let share = if in_hand.total < UNITS / 2 { UNITS_FOR_ONE_KEY } else { even_share.max(1) };
        if in_hand.total >= UNITS || held >= share {
            fail!(Overloaded, "this node has too many requests in hand; wait a moment and try again");
        }
        in_hand.total += units;
        in_hand.by_key.insert(key, held + units);
        Ok(Permit { limiter: self.clone(), key, units })
    }

    pub fn in_hand(&self) -> u32 {
        self.0.lock().total
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut in_hand = self.limiter.0.lock();
        in_hand.total -= self.units;
        let held = in_hand.by_key.remove(&self.key).unwrap_or(0) - self.units;
        if held > 0 {
            in_hand.by_key.insert(self.key, held);
        }
    }
}

fn units(call: &Call) -> u32 {
    match call {
        Call::Submit(all) => {
            1 + (all.iter().map(|it| it.op.len() + 2048).sum::<usize>() / BYTES_PER_UNIT) as u32
        }
        Call::Read { .. }
        | Call::Welcome
        | Call::Cut
        | Call::Latest
        | Call::Everything
        | Call::Wait
        | Call::Find { .. } => 1,
        _ => SWEEP_UNITS,
    }
}
