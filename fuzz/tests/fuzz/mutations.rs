//! Each target on its seeds, and on random changes to them. `OGV_MUTATIONS=N` runs N times as many.

use std::cell::Cell;

use ogv_fuzz::TARGETS;
use rand::prelude::*;

thread_local!(static PANICKED: Cell<bool> = const { Cell::new(false) });

fn mutate(random: &mut StdRng, bytes: &mut Vec<u8>) {
    let (at, length) = (random.gen_range(0..=bytes.len()), random.gen_range(0..8));
    let some = at..bytes.len().min(at + length);
    let (place, new) = match random.gen_range(0..9) {
        0 => (some, Vec::new()),
        1 => (at..at, bytes[some].to_vec()),
        2 => (at..bytes.len(), Vec::new()),
        // The same number, spelt longer.
        8 if at < bytes.len() => (at..at + 1, vec![bytes[at] | 0x80, 0]),
        kind => {
            let largest = [&[0xff; 9][..], &[1]].concat();
            let edges = [vec![0xff, 0xff, 0xff, 0xff, 0x0f], largest, b"4294967295".into()];
            let byte = if random.r#gen() { random.r#gen() } else { random.gen_range(0..4) };
            (at..bytes.len().min(at + 1), edges.get(kind - 3).cloned().unwrap_or(vec![byte]))
        }
    };
    bytes.splice(place, new);
}

fn fuzz(name: &str, rounds: usize) {
    // Tokio catches a task's panic, where a real node would abort.
    static HOOK: std::sync::Once = std::sync::Once::new();
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICKED.set(true);
            usual(panic);
        }));
    });
    let target = TARGETS.iter().find(|target| target.name == name).unwrap();
    let (seeds, mut random) = ((target.seeds)(), StdRng::seed_from_u64(1));
    assert!(rounds >= seeds.len(), "{name} has {} seeds, and not all would run", seeds.len());
    let times = std::env::var("OGV_MUTATIONS").map_or(1, |times| times.parse().unwrap());
    for (round, seed) in seeds.iter().cycle().take(rounds * times).enumerate() {
        let mut input = seed.clone();
        (0..(round / seeds.len()).min(random.gen_range(1..4))).for_each(|_| mutate(&mut random, &mut input));
        let outcome = std::panic::catch_unwind(|| (target.run)(&input));
        assert!(outcome.is_ok() && !PANICKED.get(), "{name}, round {round}: {input:?}");
    }
}

#[test]
fn formats() {
    for name in ["operation", "patch", "layout", "checkpoint", "image", "word", "request", "response"] {
        fuzz(name, 3000);
    }
}

#[test]
fn files() {
    for (name, rounds) in [("bundle", 100), ("settings", 500), ("working-copy", 20), ("disk", 100)] {
        fuzz(name, rounds);
    }
}

#[test]
fn messages() {
    for (name, rounds) in [("client", 150), ("http", 300)] {
        fuzz(name, rounds);
    }
}

#[test]
fn peers() {
    fuzz("peer", 200);
}

#[test]
fn feeds() {
    fuzz("feed", 100);
}

#[test]
fn scripts() {
    fuzz("script", 50);
}
