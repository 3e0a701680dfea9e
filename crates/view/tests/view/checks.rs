//! The check before saving has a short way for one edit of lines.

use super::*;

#[test]
fn the_short_check_passes_only_what_the_whole_one_does() {
    let (mut free, mut stale) = (0, 0);
    for seed in 0..20 {
        let world = World::new(&mut StdRng::seed_from_u64(seed), 60);
        let config = Config { shards: ShardSet::ALL, ..config(&world, 0) };
        let view = View::open(Arc::new(MemoryDisk::new(0)), "view", config).unwrap();
        for count in 0..world.packs.len() {
            feed(&view, &world, count);
            // Some are saved already, and some come before their parents.
            for signed in world.packs[count.saturating_sub(2)..].iter().take(5).flat_map(|pack| &pack.ops) {
                let is_free = view.is_plainly_free(signed).unwrap();
                let mut checked = ogv_view::Checked::default();
                for (_, checking) in view.begin_check(&[signed], &BTreeSet::new(), &[]).unwrap() {
                    checked.merge(view.check(&checking, Effort::Full).unwrap().unwrap());
                }
                assert!(!is_free || checked == Default::default(), "seed {seed}, pack {count}: {checked:?}");
                free += usize::from(is_free);
                stale += usize::from(!checked.stale.is_empty());
            }
        }
    }
    assert!(free > 100 && stale > 100, "{free} free, {stale} stale");
}
