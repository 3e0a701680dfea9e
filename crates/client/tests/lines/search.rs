//! A search finds just what reading every file would, whatever the node has learnt from earlier searches.

use std::time::Duration;

use ogv_client::{Choice, Client, Found, Wish, by_name};
use ogv_core::api::{SearchCursor, Searching, Unsearched};
use ogv_core::*;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::story::{numbered, run, splice, to};
use crate::world::{World, create, run_at, write};

fn pattern(text: &str) -> Searching {
    Searching { pattern: Some(text.into()), ..Searching::default() }
}

async fn pages(reader: &Client, searching: &Searching, limit: usize) -> Result<Vec<Found>> {
    let (mut from, mut pages) = (Some(SearchCursor::default()), Vec::new());
    while let Some(cursor) = from {
        let found = reader.search(searching, cursor.to_string().parse()?, limit, Duration::MAX).await?;
        assert!(found.files.iter().map(|file| file.count()).sum::<usize>() <= limit);
        from = found.next.clone();
        pages.push(found);
    }
    Ok(pages)
}

impl World {
    /// Each match as `PATH:LINE`, or each file's path.
    async fn found(&self, searching: Searching) -> String {
        self.now().await;
        let files = pages(&self.admin, &searching, 2).await.unwrap().into_iter().flat_map(|page| page.files);
        let places = files.flat_map(|file| match file.hits.is_empty() {
            true => vec![file.path.to_string()],
            false => file.hits.iter().map(|hit| format!("{}:{}", file.path, hit.line + 1)).collect(),
        });
        Vec::from_iter(places).join(" ")
    }

    async fn assert_finds_what_is_read(&self, cut: &Token, word: &str, limit: usize) {
        let (reader, mut read) = (self.admin.at(cut.clone()), Vec::new());
        for view in self.files(&reader).await.iter().filter(|view| !view.lines.text.contains(&0)) {
            for ((line, source), number) in
                split_lines(&view.lines.text).zip(view.authors(&view.lines)).zip(0..)
            {
                if String::from_utf8_lossy(line).contains(word) {
                    read.push((view.last_entry.path.clone(), number, line.to_vec(), source.edit.op));
                }
            }
        }
        let pages = pages(&reader, &pattern(word), limit).await.unwrap();
        let found = pages.iter().flat_map(Found::matches);
        let found = found.map(|(path, hit, credit)| (path.clone(), hit.line, hit.text.to_vec(), credit.op));
        assert_eq!(Vec::from_iter(found), read, "{word}");
    }
}

#[test]
fn at_any_cut_of_a_history_with_races_a_search_finds_what_reading_does() {
    let word =
        |random: &mut StdRng| format!("w{:08x}", random.gen_range(0..150u32).wrapping_mul(0x9e37_79b9));
    for seed in 0..6 {
        run_at(Level::KNOWN, async |world| {
            let random = &mut StdRng::seed_from_u64(seed);
            let (mut cuts, mut saved) = (vec![world.now().await], Vec::new());
            // With many files that have no sieve yet, a search walks the paths.
            let others = (0..seed % 2 * 300).map(|it| create(&format!("d/{it}"), word(random)));
            let mut changes = Vec::from_iter(others);
            changes.extend(["a", "b", "c"].map(|path| create(path, numbered(30, |it| format!("line {it}")))));
            world.land('A', changes).await;
            for step in 0..60 {
                cuts.push(world.now().await);
                let who = *['A', 'B', 'C'].choose(random).unwrap();
                let reader =
                    world.by(who).at(cuts[cuts.len() - 1 - random.gen_range(0..3).min(step)].clone());
                let (mut changes, mut paths) = (Vec::new(), ["a", "b", "c", "e"]);
                paths.shuffle(random);
                for path in &paths[..random.gen_range(1..3)] {
                    let Ok(view) = reader.read_path(*path).await.map(std::sync::Arc::new) else {
                        changes.push(create(path, word(random)));
                        continue;
                    };
                    let at = random.gen_range(0..=view.total_lines.min(4));
                    changes.push(match random.gen_range(0..20) {
                        0 => to(&view, Wish::Delete),
                        1 => to(&view, Wish::Move(format!("moved{step}").as_str().into())),
                        2 => write(&view, vec![0; 100_000]),
                        _ if view.lines.blob.is_some() => write(&view, word(random)),
                        _ => splice(
                            &view,
                            at..view.total_lines.min(at + 1),
                            &(word(random) + " " + &word(random)),
                        ),
                    });
                }
                let plan = match (random.gen_range(0..6), saved.choose(random), world.open().await.first()) {
                    (0, Some(op), _) => {
                        let undo = ogv_client::Undo { op: Some(OpId::to_string(op)), ..Default::default() };
                        world.by(who).plan_undo(&undo).await
                    }
                    (1, _, Some(open)) => world.by(who).plan_decision(&open.seen, Choice::All).await,
                    _ => world.by(who).plan(changes).await,
                };
                world.clock.fetch_add(700, std::sync::atomic::Ordering::Relaxed);
                if let Ok(plan) = plan
                    && let Ok(landed) = world.race(world.by(who), plan).await
                {
                    saved.extend(landed.saved.then_some(landed.op));
                }
                tokio::time::sleep(Duration::from_millis(random.gen_range(0..1500))).await;
                for cut in [cuts.choose(random).unwrap().clone(), world.now().await] {
                    let text = world.admin.at(cut.clone()).cat(paths[0]).await.unwrap_or_default();
                    let there = String::from_utf8_lossy(&text)
                        .split_whitespace()
                        .find(|it| it.len() == 9)
                        .map(String::from);
                    let word = there.unwrap_or_else(|| word(random));
                    world.assert_finds_what_is_read(&cut, &word, random.gen_range(1..5)).await;
                }
            }
            assert!(saved.len() > 20);
        });
    }
}

#[test]
fn patterns_mean_what_they_do_to_ripgrep_with_and_without_sieves() {
    run(async |world| {
        world.file("bom", "\u{feff}import os\r\nimport sys").await;
        world.file("kelvin", "300 \u{212a}elvin\nGRÖSSE\n").await;
        world.file("code", "fn read_all() {}\nfn thread() {}\n\na.b(c)\n").await;
        world.file("binary", "import\0").await;
        let any_case = |text| Searching { ignore_case: true, ..pattern(text) };
        for _ in 0..2 {
            assert_eq!(world.found(pattern("^import")).await, "bom:1 bom:2");
            assert_eq!(world.found(pattern(r"import \w+$")).await, "bom:2");
            assert_eq!(world.found(any_case("kelvin")).await, "kelvin:1");
            assert_eq!(world.found(any_case("grösse|READ_ALL")).await, "code:1 kelvin:2");
            assert_eq!(world.found(pattern("fn (absent)?thread|^$")).await, "code:2 code:3");
            assert_eq!(world.found(pattern("t(hr)+e[a-d]d")).await, "code:2");
            assert_eq!(world.found(Searching { word: true, ..pattern("read") }).await, "");
            assert_eq!(world.found(Searching { fixed: true, ..pattern("b(c") }).await, "code:4");
            assert_eq!(world.found(Searching { files_only: true, ..pattern("import") }).await, "bom");
        }
    });
}

#[test]
fn paths_globs_and_names_choose_the_files() {
    run(async |world| {
        world
            .start_with(["a/b.py", "a.txt", "a/c/Deep.rs", "ab", "z/b.py"].map(|path| (path, "needle")))
            .await;
        let within = |paths: &[&str], globs: &[&str]| Searching {
            paths: paths.iter().map(|&path| path.into()).collect(),
            globs: globs.iter().map(|&glob| glob.into()).collect(),
            files_only: true,
            ..pattern(".")
        };
        assert_eq!(world.found(within(&["a/c", "a", "a.txt"], &[])).await, "a.txt a/b.py a/c/Deep.rs");
        assert_eq!(world.found(within(&[], &["*.py", "!z"])).await, "a/b.py");
        assert_eq!(world.found(within(&[], &["a/*"])).await, "a/b.py");
        assert_eq!(world.found(by_name("dEEp", Vec::new())).await, "a/c/Deep.rs");
        assert_eq!(world.found(by_name("a/c", Vec::new())).await, "a/c/Deep.rs");
        assert_eq!(world.found(by_name("b.*", vec!["z".into()])).await, "z/b.py");
        let absent = pages(&world.admin, &within(&["nowhere"], &[]), 1).await;
        assert_eq!(absent.unwrap_err().code, Code::NotFound);
    });
}

#[test]
fn what_cannot_be_searched_is_refused_or_named() {
    run(async |world| {
        world.file("huge", vec![0; 5 << 20]).await;
        world.file("one-line", format!("needle\n{}", "01".repeat(500_000))).await;
        world.now().await;
        let found = pages(&world.admin, &pattern("needle|[01]*1[01]{900}x"), 10).await.unwrap();
        assert_eq!(
            found[0].skipped,
            [("huge".into(), Unsearched::TooLarge), ("one-line".into(), Unsearched::LongLine)]
        );
        for _ in 0..2 {
            let found = pages(&world.admin, &pattern("needle"), 10).await.unwrap();
            assert_eq!((found[0].matches().count(), found[0].skipped.len()), (1, 1));
        }
        for (text, code) in
            [("a(", Code::Invalid), (r"\pL{9000}", Code::Invalid), (&"a".repeat(5000), Code::TooLarge)]
        {
            assert_eq!(pages(&world.admin, &pattern(text), 1).await.unwrap_err().code, code);
        }
    });
}
