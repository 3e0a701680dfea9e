//! Random edits to files in which most lines are equal, as `}` is in code. Only their identity tells them apart.

use std::ops::Range;

use ogv_core::{Code, Level, OpId, split_lines};
use ogv_edit::{Decision, Draft, Grain, edits_to_merge, substituted, versions};
use rand::prelude::*;

use crate::story::{Story, file, read};

fn some_lines(rng: &mut StdRng, count: Range<usize>) -> Vec<String> {
    (0..rng.gen_range(count))
        .map(|_| ["}\n", "}\n", "\n", "f(x, y)\n"].choose(rng).unwrap().to_string())
        .collect()
}

fn start(base: &[String]) -> Story {
    let (mut story, mut draft) = (Story::new(1000), Draft::new());
    story.level = Level::FORMAT_2;
    draft.create(file("f"), base.concat()).unwrap();
    story.send("base", draft, &[]);
    story.sync();
    story
}

fn splice(story: &mut Story, author: &str, splices: &[(Range<usize>, Vec<String>)]) -> OpId {
    let splices = splices.iter().map(|(at, lines)| (at.start as u32..at.end as u32, lines.concat().into()));
    story.act(author, &[], |draft, seen| draft.splice_all(&read(seen, "f"), splices).unwrap())
}

#[test]
fn a_merge_puts_each_change_where_it_was_made_or_is_refused() {
    let mut merged = 0;
    for seed in 0..600 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let base = some_lines(rng, 4..9);
        let at = rng.gen_range(1..base.len());
        let above = (rng.gen_range(0..at)..at, some_lines(rng, 0..4));
        let below = (at..rng.gen_range(at + 1..=base.len()), some_lines(rng, 0..4));
        let both = [&base[..above.0.start], &above.1, &below.1, &base[below.0.end..]].concat().concat();
        let (mut story, mut changes) = (start(&base), [above, below]);
        changes.shuffle(rng);
        let [a, b] = [0, 1].map(|side| splice(&mut story, ["A", "B"][side], &changes[side..=side]));
        let grain = *[Grain::Lines, Grain::Words].choose(rng).unwrap();
        match story.try_decide("C", &[a, b], b, Some(Decision::Merge(grain))) {
            Ok(_) => {
                assert_eq!(String::from_utf8(story.bytes("f")).unwrap(), both, "seed {seed}");
                merged += 1;
            }
            Err(error) => assert_eq!(error.code, Code::Ambiguous),
        }
    }
    assert!(merged > 200, "only {merged} were merged");
}

#[test]
fn a_merge_by_words_keeps_every_equal_line_that_a_side_added() {
    for seed in 0..100 {
        let added = some_lines(&mut StdRng::seed_from_u64(seed), 2..8);
        let mut story = start(&["int n = g(a, b)\n".into(), "end\n".into()]);
        let a = splice(&mut story, "A", &[(0..1, vec!["long n = g(a, b)\n".into()])]);
        let b = splice(&mut story, "B", &[(0..1, [&["int n = g(a, c)\n".into()], &added[..]].concat())]);
        story.decide("C", &[a, b], b, Decision::Merge(Grain::Words));
        assert_eq!(
            story.bytes("f"),
            format!("long n = g(a, c)\n{}end\n", added.concat()).as_bytes(),
            "seed {seed}"
        );
    }
}

#[test]
fn a_held_block_that_its_author_went_on_changing_is_taken_as_they_last_had_it() {
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut story = start(&["head\n".into(), "tail\n".into()]);
        splice(&mut story, "A", &[(1..1, vec!["rival\n".into()])]);
        let mut block = some_lines(rng, 4..10);
        let mut last = splice(&mut story, "B", &[(1..1, block.clone())]);
        // A hold is no ancestor of the later edits, so their author still sees the block.
        story.hold_last();
        for _ in 0..rng.gen_range(1..6) {
            let from = rng.gen_range(0..=block.len());
            let at = from..block.len().min(from + rng.gen_range(0..2));
            let lines = some_lines(rng, usize::from(at.is_empty())..3);
            last = splice(&mut story, "B", &[(at.start + 1..at.end + 1, lines.clone())]);
            block.splice(at, lines);
        }
        let (block, view) = (block.concat(), read(&story.all, "f"));
        let groups = edits_to_merge(&view, view.conflicts[0].id).unwrap();
        let [three] = &versions(&view, &groups).unwrap()[..] else { panic!("seed {seed}") };
        assert_eq!(three.theirs, format!("head\n{block}tail\n"), "seed {seed}");
        story.decide("C", &story.latest(), last, Decision::All);
        let now = String::from_utf8(story.bytes("f")).unwrap();
        assert_eq!(now, format!("head\nrival\n{block}tail\n"), "seed {seed}");
        assert!(story.conflicts().is_empty() && !story.blame("f").contains("@C"), "seed {seed}");
    }
}

#[test]
fn a_replacement_changes_only_the_lines_that_it_quotes() {
    for seed in 0..5000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut text =
            |most| Vec::from_iter((0..rng.gen_range(0..most)).map(|_| *b"a\n".choose(rng).unwrap()));
        let (old, news) = ([text(20), b"a".into(), text(3)].concat(), [text(6), text(6), text(6)]);
        let (mut parts, mut expected, mut done) = (Vec::new(), Vec::<u8>::new(), 0);
        for new in &news {
            if done < old.len() {
                let start = rng.gen_range(done..old.len());
                expected.extend(old[done..start].iter().chain(new));
                done = old.len().min(start + rng.gen_range(1..4));
                parts.push((start..done, &new[..]));
            }
        }
        expected.extend(&old[done..]);
        let (new, changes) = substituted(&old, &parts);
        assert_eq!(new, expected, "seed {seed}");
        let line_of = |byte: usize| old[..byte].iter().filter(|&&it| it == b'\n').count();
        let (mut lines, new_lines) = (Vec::from_iter(split_lines(&old)), Vec::from_iter(split_lines(&new)));
        for change in changes.into_iter().flat_map(|it| it.changes).rev() {
            assert!(
                change.before.start >= line_of(parts[0].0.start) && change.before.end <= line_of(done) + 1
            );
            lines.splice(change.before, new_lines[change.after].iter().copied());
        }
        assert_eq!(lines, new_lines, "seed {seed}");
    }
}
