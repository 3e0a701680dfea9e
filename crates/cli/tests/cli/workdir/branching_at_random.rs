//! Two working copies edit, land, switch, merge and submit at random. In the end main must have each line once.

use std::collections::BTreeSet;

use rand::prelude::*;

use super::*;

const TREES: [&str; 3] = ["x", "y", "main"];

struct Trial {
    random: StdRng,
    /// Each line has a text of its own, which starts with its writer's name.
    written: Vec<String>,
    removed: BTreeSet<String>,
}

impl Ogv {
    /// A command may be refused, but not for a fault of its own.
    fn attempt(&self, args: &[&str]) -> bool {
        let output = self.command(&[args, &["--json"]].concat()).output().unwrap();
        let said = String::from_utf8_lossy(&output.stdout);
        println!("{:?} {args:?}: {said:.300}", self.dir.file_name().unwrap());
        let code = serde_json::from_str::<Value>(&said).unwrap()["error"]["code"].take();
        assert!(
            code.is_null() || ["invalid", "not_found", "ambiguous"].iter().any(|it| code == *it),
            "{said}"
        );
        output.status.success()
    }

    fn files(&self) -> Vec<String> {
        snapshot(&self.dir).into_keys().map(|path| path.to_str().unwrap().into()).collect()
    }

    /// Keeps both sides between markers, but for the lines that either has removed.
    fn resolve_markers(&self) {
        for path in self.files() {
            let (text, mut merged) = (self.read(&path), Vec::new());
            let mut rest = text.lines();
            loop {
                let mut until =
                    |sign| Vec::from_iter(rest.by_ref().take_while(|line| !line.starts_with::<char>(sign)));
                let [plain, ours, base, theirs] = ['<', '|', '=', '>'].map(&mut until);
                let (mut others, is_new) = (theirs.iter().copied(), |line: &&str| !base.contains(line));
                merged.extend(plain);
                for line in ours.into_iter().filter(|line| is_new(line) || theirs.contains(line)) {
                    if theirs.contains(&line) {
                        merged.extend(others.by_ref().take_while(|it| *it != line).filter(is_new));
                    }
                    merged.push(line);
                }
                merged.extend(others.filter(is_new));
                if rest.clone().next().is_none() {
                    break;
                }
            }
            if text.contains('<') {
                println!("{path}: {text:?}");
                self.put(&path, &merged.join(" "));
            }
        }
    }
}

impl Trial {
    /// Where a merge was overtaken, its author makes the changes again that have not landed.
    fn resolve(&self, name: &str, copy: &Ogv) {
        copy.resolve_markers();
        for path in copy.files().iter().filter_map(|path| path.strip_suffix(".yours")) {
            let (aside, theirs) = (format!("{path}.yours"), copy.read(path));
            let (ours, log) = (copy.read(&aside), copy.ok(&["log", "-p"]));
            let own = ours.lines().filter(|it| it.starts_with(name) && !log.contains(&format!("{it}\n")));
            copy.put(
                path,
                &Vec::from_iter(theirs.lines().filter(|it| !self.removed.contains(*it)).chain(own)).join(" "),
            );
            fs::remove_file(copy.at(&aside)).unwrap();
        }
    }

    fn merge_and_land(&self, name: &str, copy: &Ogv) -> bool {
        copy.attempt(&["sync", "--merge"]);
        self.resolve(name, copy);
        copy.attempt(&["land", "-m", "Merge", "--branch", copy.json(&["status"])["branch"].as_str().unwrap()])
    }

    fn edit(&mut self, name: &str, copy: &Ogv) {
        let word = format!("{name}{}", self.written.len());
        let old = copy.files().choose(&mut self.random).cloned().filter(|_| self.random.gen_bool(0.85));
        let mut words = Vec::from_iter(
            old.iter().flat_map(|path| Vec::from_iter(copy.read(path).lines().map(String::from))),
        );
        let at = self.random.gen_range(0..=words.len());
        let end = words.len().min(at + usize::from(self.random.gen_bool(0.3)));
        self.removed.extend(words.splice(at..end, [word.clone()]));
        println!("{name} edits {old:?}: {words:?}");
        copy.put(old.as_ref().unwrap_or(&word), &words.join(" "));
        self.written.push(word);
    }

    fn step(&mut self, name: &str, copy: &Ogv) {
        let tree = *TREES.choose(&mut self.random).unwrap();
        match self.random.gen_range(0..20) {
            0..6 => return self.edit(name, copy),
            6..9 => copy.attempt(&["land", "-m", "Change"]),
            9..11 => copy.attempt(&["land", "-m", "Change", "--branch", tree]),
            // On main, a plain sync leaves held work to be decided.
            11 => copy.json(&["status"])["branch"] != "main" && copy.attempt(&["sync"]),
            12..14 => copy.attempt(&["sync", "--merge"]),
            14..16 => copy.attempt(&["switch", tree]),
            16 => {
                copy.attempt(&["switch", tree]) || tree != "main" && copy.attempt(&["switch", tree, "--new"])
            }
            17 => copy.open_conflicts().first().is_some_and(|it| {
                copy.json(&["status"])["branch"] != "main"
                    && copy.attempt(&["decide", it["id"].as_str().unwrap(), "--all"])
            }),
            _ => copy.attempt(&["submit", TREES[self.random.gen_range(0..2)]]),
        };
        self.resolve(name, copy);
    }
}

fn run(seed: u64) {
    let (cluster, ann, bob) = story(&[("f", "a b c d e f g h"), ("g", "i j k")]);
    let mut trial =
        Trial { random: StdRng::seed_from_u64(seed), written: Vec::new(), removed: BTreeSet::new() };
    for _ in 0..70 {
        let (name, copy) = *[("ann", &ann), ("bob", &bob)].choose(&mut trial.random).unwrap();
        trial.step(name, copy);
    }
    assert!(trial.merge_and_land("ann", &ann) && trial.merge_and_land("bob", &bob));
    for name in strings(&cluster.ogv.json(&["branch"])["branches"], "name") {
        assert!(bob.attempt(&["switch", &name]));
        assert!((0..10).any(|_| trial.merge_and_land("bob", &bob) && bob.open_conflicts().is_empty()));
        assert!(bob.attempt(&["submit"]) || bob.ok(&["diff", "--branch", &name]).is_empty());
    }
    assert!(ann.attempt(&["switch", "main"]) && bob.attempt(&["switch", "main"]));
    assert_eq!(snapshot(&ann.dir), snapshot(&bob.dir));
    let all = Vec::from_iter(bob.files().iter().map(|path| bob.credited(path))).join(" ");
    let words = ('a'..='k').map(String::from).chain(trial.written).filter(|it| !trial.removed.contains(it));
    let expected =
        BTreeSet::from_iter(words.map(|it| it.get(..3).map_or(it.clone(), |name| format!("{it}@{name}"))));
    let mut found = Vec::from_iter(all.split_whitespace());
    found.sort_unstable();
    assert_eq!(found, Vec::from_iter(expected), "seed {seed}");
}

#[test]
fn no_line_is_lost_doubled_or_given_to_another_by_working_copies_on_branches() {
    let seeds = std::env::var("OGV_SEED").map_or(0..4, |seed| seed.parse().map(|it| it..it + 1).unwrap());
    seeds.for_each(run);
}
