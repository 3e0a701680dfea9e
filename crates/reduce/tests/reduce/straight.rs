//! The short cut for uncontested names, against a whole track.

use ogv_core::*;
use ogv_reduce::straight_on;
use rand::prelude::*;

use crate::story::Story;

#[test]
fn a_straight_track_claims_what_its_tip_does() {
    let (mut random, mut followed) = (StdRng::seed_from_u64(1), 0);
    for _ in 0..300 {
        let mut story = Story::new("one\n");
        let (file, mut edits) = (story.base, vec![story.base]);
        loop {
            let (tip, any) = (edits[edits.len() - 1], *edits.choose(&mut random).unwrap());
            let entry = Entry { path: RepoPath::new(edits.len().to_string()), mode: Mode::File };
            let entry = Some(entry).filter(|_| random.gen_bool(0.7));
            let spends = if random.gen_bool(0.9) { tip } else { any };
            let settles = Vec::from_iter(random.gen_bool(0.1).then_some(any));
            let change = Some(Rename { spends, entry, seen: vec![file], seen_short: Vec::new() });
            edits.push(story.land(
                Edit::Name { file, change, settles, keeps: vec![], terms: Default::default() },
                &[tip.op],
            ));
            let patch = story.log.last().unwrap().patches().into_values().next().unwrap();
            let Some((tip, entry)) = straight_on(FileId(file), tip, &patch) else { break };
            let names = story.state().names;
            assert_eq!(names.claim().map(|claim| claim.entry).as_ref(), entry);
            assert_eq!((names.deepest(), Some(&tip)), (Some(tip.op), edits.last()));
            assert!(!names.has_open_conflicts());
            followed += 1;
        }
    }
    assert!(followed > 1000);
}
