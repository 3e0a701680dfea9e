//! The same edits and the same decision give the same files on main and on a branch.
//!
//! `OGV_CASES` and `OGV_SEED` make a longer run of the random stories.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ogv_client::{Choice, Client};
use ogv_core::Code;
use proptest::prelude::*;
use proptest::test_runner::{RngAlgorithm, TestRng};

use crate::model::Words;
use crate::moved::changed;
use crate::story::*;
use crate::undone::quoted_in;
use crate::world::World;

/// In a text, `|` parts the files `f`, `g` and `h`.
#[derive(Debug)]
struct Story<'a> {
    base: &'a str,
    /// A's changes, each on the one before. One that starts with `D:` is D's.
    rivals: &'a [&'a str],
    /// B's, made on the base.
    held: &'a str,
    keeps_all: bool,
}

#[derive(Debug, PartialEq, Eq)]
enum End {
    NoConflict,
    Refused,
    /// The files, and the texts that the result quotes.
    Decided(String, Words),
}

const PATHS: [&str; 3] = ["f", "g", "h"];

impl Story<'_> {
    /// On main, and on a branch.
    fn ends(&self) -> [End; 2] {
        [false, true].map(|on_branch| {
            let mut end = End::NoConflict;
            run(async |world| end = self.play(&world, on_branch).await);
            end
        })
    }

    async fn play(&self, world: &World, on_branch: bool) -> End {
        let mut texts = self.base.split('|').chain(std::iter::repeat(""));
        world.start_with(PATHS.map(|path| (path, texts.next().unwrap()))).await;
        if on_branch {
            world.by('A').start_branch("b", None, "").await.unwrap();
        }
        let client = async |who| {
            world.clock.fetch_add(1, Relaxed);
            world.now().await;
            if on_branch { world.by(who).on_branch("b").unwrap() } else { world.by(who).clone() }
        };
        let read = async |client: &Client| {
            let views = futures::future::try_join_all(PATHS.map(|path| client.read_path(path))).await;
            Vec::from_iter(views.unwrap().into_iter().map(Arc::new))
        };
        let land = async |client: &Client, views: &[_], texts: &str| {
            let changes = views.iter().zip(texts.split('|')).map(|(view, words)| put(view, words));
            client.land(client.plan(changes.collect()).await.unwrap(), "").await.unwrap()
        };
        let base = read(&client('B').await).await;
        for texts in self.rivals {
            let (who, texts) = texts.strip_prefix("D:").map_or(('A', *texts), |rest| ('D', rest));
            let own = client(who).await;
            land(&own, &read(&own).await, texts).await;
        }
        let held = land(&client('B').await, &base, self.held).await;
        let [conflict] = &held.met[..] else { return End::NoConflict };
        let (decider, choice) = (client('C').await, if self.keeps_all { Choice::All } else { keep("B") });
        let sides = decider.sides(&conflict.seen).await.unwrap();
        match decider.choose(&sides.seen, choice, "").await {
            Ok(decided) => {
                let views = read(&client('C').await).await;
                let texts = views.iter().take(self.base.split('|').count());
                let texts =
                    texts.map(|it| String::from_utf8_lossy(it.lines.text.trim_ascii()).replace('\n', " "));
                End::Decided(Vec::from_iter(texts).join("|"), quoted_in(&decided.left))
            }
            Err(error) if error.code == Code::Ambiguous => End::Refused,
            Err(error) => panic!("{self:?}: {error}"),
        }
    }
}

#[test]
fn half_of_a_move_between_files_or_edits_is_refused() {
    for (base, rivals, held, keeps_all) in [
        ("0 old 1|5 x 6", &["0 x 1|5 new 6"][..], "0 b 1", false),
        ("0 allow 1|5 deny 6", &["0 deny 1|5 allow 6"], "0 b 1", false),
        ("0 old x 1 2|5 6", &["0 old 1 2|5 x 6"], "0 b x 1 2", false),
        ("0 x 1 2 3|5|7", &["0 1 2 3|5 x|7"], "0 1 2 3|5|7 x", true),
        ("0 x 1 2 3|5|7", &["0 1 2 3|5 x|7"], "0 1 2 3|5|7 x", false),
        ("0 old x 1 2|5", &["0 old 1 2|5 x", "D:0 new 1 2|5 x"], "0 b x 1 2", false),
        ("0 x 1 2 3|5", &["0 1 2 3|5 x"], "0 1 2 3 x", true),
        ("0 x 1 2 3|5", &["0 1 2 3 x|5"], "0 1 2 3|5 x", true),
        ("0 1 2 3 x 4", &["0 1 2 3 4", "0 x 1 2 3 4"], "0 b 1 2 3 x 4", false),
        ("0 1 2 3 x 4", &["D:0 1 2 3 4", "0 x 1 2 3 4"], "0 b 1 2 3 x 4", false),
        // Nothing is left of the cut, as another edit or the paste itself has written over its place.
        ("0 1 2 3 4 x 5", &["D:0 1 2 3 4 5", "D:0 1 2 3 e 5", "0 x 1 2 3 e 5"], "0 b 1 2 3 4 x 5", false),
        ("0 1 2 3 4 x 5", &["D:0 1 2 3 4 5", "0 x 1 2 3 a 5"], "0 b 1 2 3 4 x 5", false),
        ("0 1 2 3 4 x 5", &["D:0 1 2 3 4 d 5", "0 x 1 2 3 4 d 5"], "0 b 1 2 3 4 x 5", false),
        ("1 2 3 4 x|5", &["1 x 2 3 4|5", "D:1 2 3 4|5 x", "D:d 3 4|5 x"], "1 2 3 4 x b", false),
        ("0 1 2 3 x 4", &["0 x 1 2 3 x 4", "D:0 x 1 2 3 4"], "0 b 1 2 3 x 4", false),
        ("1 2 3 4 x|5 6", &["1 x 2 3 4|5 6", "D:1 2 3 4|5 x 6"], "1 2 3 4 x b", false),
        ("1 2 3 4 5 x|6", &["1 x 2 3 4 5|6", "D:1 2 3 x 4 5|6", "1 2 3 4 5|6 x"], "1 2 3 4 5 x b", false),
        ("0 1 2 3 x 4", &["0 x 1 2 3 x 4", "0 x 1 2 3 4"], "0 b 1 2 3 x 4", false),
        (
            "0 1 2 3 x 4 5 6",
            &["0 1 2 3 a 4 5 6", "0 1 2 3 a 4 5 6 7", "0 x 1 2 3 a 4 5 6 7"],
            "0 b 1 2 3 x 4 5 6",
            false,
        ),
    ] {
        let story = Story { base, rivals, held, keeps_all };
        assert_eq!(story.ends(), [End::Refused, End::Refused], "{story:?}");
    }
}

#[test]
fn so_is_half_of_a_move_between_files_in_two_changes() {
    let between = ["0 1 2|5 6|7", "0 1 2|5 6|7 p", "0 1 2|5 6|7 p q", "0 1 2|5 6|7 p q r"];
    for (base, rivals, held, keeps_all) in [
        // Against the paste, which comes second or first.
        ("0 1 2|5 x 6", &["0 1 2|5 6", "0 x 1 2|5 6"][..], "0 b 1 2", false),
        ("0 1 2|5 x 6", &["0 x 1 2|5 x 6", "0 x 1 2|5 6"], "0 b 1 2", false),
        ("0 1 2|5 x 6|7", &[&between[..], &["0 x 1 2|5 6|7 p q r"]].concat(), "0 b 1 2", false),
        ("0 todo 2|5 x y z 6", &["0 todo 2|5 call 6", "0 x y z 2|5 call 6"], "0 b 2", false),
        ("0 1 2|5 x 6", &["0 1 2|5 6", "0 p x q 1 2|5 6"], "0 b 1 2", false),
        ("0 1 2 x|5 x 6", &["0 1 2 x|5 6", "0 x 1 2 x|5 6"], "0 b 1 2 x", false),
        // Against the cut.
        ("0 x 1|5 6", &["0 1|5 6", "0 1|5 x 6"], "0 b x 1", false),
        ("0 x 1|5 6", &["0 x 1|5 x 6", "0 1|5 x 6"], "0 b x 1", false),
        ("0 x y z 1|5", &["0 x y z 1|5 fn x y z", "0 call 1|5 fn x y z"], "0 b x y z 1", false),
        ("0 x 1 2 3|5", &["0 1 2 3|5", "0 1 2 3|5 x"], "0 1 2 3 x", true),
    ] {
        let story = Story { base, rivals, held, keeps_all };
        assert_eq!(story.ends(), [End::Refused, End::Refused], "{story:?}");
    }
}

#[test]
fn a_line_that_two_changes_only_happen_to_share_is_no_move() {
    let rivals = &["0 1 2|5 new 6", "0 p q ok 1 2|5 new 6"];
    let story = Story { base: "0 1 2|5 old ok 6", rivals, held: "0 b 1 2", keeps_all: false };
    assert_eq!(story.ends(), [(); 2].map(|()| End::Decided("0 b 1 2|5 new 6".into(), Words::new())));
}

/// The last change has spent no gap of the held edit's, so it is no contender.
#[test]
fn so_is_a_line_that_has_left_a_widened_side_for_another_file() {
    let rivals = &["g x h 1|k", "D:g h 1|k x"];
    let story = Story { base: "g h i x|k", rivals, held: "b i h x", keeps_all: false };
    assert_eq!(story.ends(), [End::Refused, End::Decided("b i h 1|k x".into(), Words::new())]);
}

#[test]
fn a_line_that_may_be_in_both_files_by_chance_is_named() {
    for (base, rival, held, kept, named) in [
        ("0 f(1) 1|5 f(2) 6", "0 f(2) 1|5 f(3) 6", "0 f(4) 1", "0 f(4) 1|5 f(3) 6", "f(2)"),
        (
            "0 old 1 2 else|5 else 6",
            "0 else 1 2 else|5 new 6",
            "0 b 1 2 else",
            "0 b 1 2 else|5 new 6",
            "else",
        ),
    ] {
        let story = Story { base, rivals: &[rival], held, keeps_all: false };
        assert_eq!(
            story.ends(),
            [(); 2].map(|()| End::Decided(kept.into(), [named.into()].into())),
            "{story:?}"
        );
    }
}

/// With the number of stories to play.
fn seeded() -> (TestRng, u64) {
    let number = |name, usual| std::env::var(name).map_or(usual, |text| text.parse::<u64>().unwrap());
    let seed = ogv_core::Hash::of(&number("OGV_SEED", 0).to_le_bytes()).0;
    (TestRng::from_seed(RngAlgorithm::ChaCha, &seed), number("OGV_CASES", 100))
}

#[test]
fn random_stories_end_alike() {
    const BASE: &str = "a b c d e f g h";
    let ((mut random, cases), mut faults, mut decided) = (seeded(), Vec::new(), 0);
    for _ in 0..cases {
        let [rival, held] = ['A', 'B'].map(|who| changed(BASE, who, &mut random));
        let story = Story { base: BASE, rivals: &[&rival], held: &held, keeps_all: random.random() };
        if rival == BASE || held == BASE {
            continue;
        }
        match story.ends() {
            [End::Decided(main, _), End::Decided(branch, _)] if main == branch => decided += 1,
            [main, branch] if main == branch => {}
            [main, branch] => {
                faults.push(format!("{rival} / {held} / {}: {main:?}, {branch:?}", story.keeps_all))
            }
        }
    }
    assert!(
        faults.is_empty() && decided > 20,
        "{decided} alike, and {} not:\n{}",
        faults.len(),
        faults.join("\n")
    );
}

#[test]
fn random_moves_between_files_lose_no_line_and_double_none() {
    const BASE: &str = "a b c d e f|g h i j|k l";
    let ((mut random, cases), mut faults, mut decided) = (seeded(), Vec::new(), 0);
    let words =
        |text: &str| Vec::from_iter(text.split([' ', '|']).filter(|it| !it.is_empty()).map(str::to_owned));
    for _ in 0..cases {
        let [first, held] = ['A', 'B'].map(|who| rearranged(BASE, who, &mut random));
        let (mut last, mut rivals) = (first.clone(), vec![first.clone()]);
        for mark in ['D', 'E', 'F'].into_iter().take(random.random_range(0..4)) {
            let next = rearranged(&last, mark, &mut random);
            rivals.extend(
                (next != last).then(|| if random.random() { format!("D:{next}") } else { next.clone() }),
            );
            last = next;
        }
        let rivals = &Vec::from_iter(rivals.iter().map(String::as_str));
        let story = Story { base: BASE, rivals, held: &held, keeps_all: random.random_ratio(1, 3) };
        if first == BASE || held == BASE {
            continue;
        }
        for (tree, end) in ["main", "a branch"].into_iter().zip(story.ends()) {
            let End::Decided(text, quoted) = end else { continue };
            let count = |word: &String| words(&text).iter().filter(|it| *it == word).count();
            let is_wanted = |word: &String| words(&last).contains(word) && words(&held).contains(word);
            let is_odd = |word: &String| count(word) > 1 || count(word) == 0 && is_wanted(word);
            let odd = words(BASE).into_iter().find(|word| is_odd(word) && !quoted.contains(word));
            faults.extend(odd.map(|word| format!("{word} on {tree}: {text}, of {story:?}")));
            decided += 1;
        }
    }
    assert!(faults.is_empty() && decided > 40, "{} of {decided}:\n{}", faults.len(), faults.join("\n"));
}

/// Half of its steps move a line to any place in any file, and some put it in another's.
fn rearranged(texts: &str, who: char, random: &mut TestRng) -> String {
    let mut files =
        Vec::from_iter(texts.split('|').map(|it| Vec::from_iter(it.split_whitespace().map(str::to_owned))));
    for number in 0..random.random_range(1..=2) {
        let [from, to] = [(); 2].map(|()| random.random_range(0..5) % files.len());
        if files[from].len() < 2 {
            continue;
        }
        let (at, new) = (random.random_range(0..files[from].len()), format!("{who}{number}"));
        let line = match random.random_range(0..8) {
            0..3 => files[from].remove(at),
            3 => std::mem::replace(&mut files[from][at], new),
            kind => {
                files[from].splice(at..at + usize::from(kind > 4), (kind < 7).then_some(new));
                continue;
            }
        };
        let place = random.random_range(0..=files[to].len());
        let end = files[to].len().min(place + usize::from(random.random_ratio(1, 4)));
        files[to].splice(place..end, [line]);
    }
    Vec::from_iter(files.iter().map(|it| it.join(" "))).join("|")
}
