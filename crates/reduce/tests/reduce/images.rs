//! An image is a fast path of the same rule: whatever it answers, a track and the plain replay answer too.

use ogv_core::*;
use ogv_reduce::plain::Replay;
use ogv_reduce::{
    FileState, FirstName, Image, ImageState, MemoryArchive, Names, Outset, Picture, RestingName, Still, Track,
};
use rand::prelude::*;

use crate::authors::{Set, deciding, edits, nth, step};
use crate::random::{for_worlds, seeds};
use crate::world::{World, patches_at, patches_of, shuffled};

/// A view with its sources spelt out, since two ways of reading number them differently.
fn spelt_out(view: &FileView) -> impl PartialEq + std::fmt::Debug + use<> {
    let source = |index| view.source(index).clone();
    let runs =
        |runs: &[Span<SourceIx>]| {
            let each = |&run: &Span<SourceIx>| {
                (run.start..run.start + run.count).map(move |start| Span { start, count: 1, ..run })
            };
            let singly = runs.iter().flat_map(|run| Vec::from_iter(each(run)));
            Vec::from_iter(singly.map(|it| {
                (source(it.edit), it.start, source(view.copyable(it).edit), view.copyable(it).start)
            }))
        };
    let lines = |lines: &Lines| (lines.text.clone(), lines.blob.clone(), runs(&lines.origins));
    let contender = |it: &Contender| {
        let sides = if let Proposal::Hunks(sides) = &it.proposal { &sides[..] } else { &[] };
        let sides = sides
            .iter()
            .map(|side| (side.at.clone(), lines(&side.base), lines(&side.lines), side.own.clone()));
        (source(it.source), it.in_tree, it.cause, std::mem::discriminant(&it.proposal), Vec::from_iter(sides))
    };
    let contenders =
        view.conflicts.iter().map(|it| (it.id, it.kind, Vec::from_iter(it.contenders.iter().map(contender))));
    (
        (
            view.entry.clone(),
            view.in_tree,
            view.firm,
            [0, view.named_by, view.deepest_name, view.deepest_content].map(source),
        ),
        (view.total_lines, view.first_line, view.lines.text.clone(), view.lines.blob.clone()),
        (runs(&view.lines.origins), runs(&view.gaps), view.quiet_copies.len()),
        (view.open_conflicts, Vec::from_iter(contenders), view.fates.clone()),
    )
}

/// One file as a node keeps it, beside tracks that take every patch.
struct Kept {
    archive: MemoryArchive,
    patches: Vec<Patch>,
    names: Track,
    /// For as long as that takes every patch.
    first_name: Option<FirstName>,
    content: Track,
    image: Image,
    /// The track that the image turns to, and how many patches it has had.
    lazy: (Track, usize),
}

fn receipt(patch: &Patch) -> Receipt {
    Receipt { seal: patch.op.0[0].into(), ..Receipt::default() }
}

impl Kept {
    fn new(file: FileId) -> Self {
        let (archive, [content, names]) =
            (MemoryArchive::default(), TrackKind::BOTH.map(|kind| Track::new(file, kind)));
        let image = Image::of(&content, &archive).unwrap();
        Self {
            archive,
            patches: Vec::new(),
            names,
            first_name: None,
            lazy: (content.clone(), 0),
            content,
            image,
        }
    }

    /// Whether the image took it alone.
    fn add(&mut self, patch: Patch, may_be_direct: bool) -> bool {
        let (locator, archive) = (self.archive.push(patch.clone()), &self.archive);
        self.names.add(&patch, receipt(&patch), locator, archive).unwrap();
        let mut expected = self.content.add_noting([(&patch, receipt(&patch), locator)], archive).unwrap();
        if self.patches.is_empty() {
            self.first_name = FirstName::of(&patch, receipt(&patch));
        } else {
            self.first_name.take_if(|name| !name.add(&patch, receipt(&patch)));
        }
        if let Some((outset, packed)) = Outset::of(&patch).filter(|_| self.patches.is_empty()) {
            let created = outset.begin(&patch, receipt(&patch), &packed);
            let drawn = (Image::of(&self.content, archive).unwrap(), &self.first_name);
            assert_eq!(ogv_core::codec::encode(&created), ogv_core::codec::encode(&drawn));
        }
        let direct = may_be_direct.then(|| self.image.add(&patch, receipt(&patch))).flatten();
        let is_direct = direct.is_some();
        let mut changes = direct.unwrap_or_else(|| {
            let (lazy, had) = &mut self.lazy;
            let missed =
                (0..).zip(&self.patches).skip(*had).map(|(locator, patch)| (patch, receipt(patch), locator));
            lazy.add_all(missed, archive).unwrap();
            *had = self.patches.len() + 1;
            lazy.add_with_image(&mut self.image, [(&patch, receipt(&patch), locator)], archive).unwrap()
        });
        // An image does not say when only the cause of a pending edit changes.
        for changes in [&mut changes, &mut expected] {
            changes.retain(|change| change.before != change.after);
        }
        assert_eq!(changes, expected);
        self.patches.push(patch);
        is_direct
    }

    /// The file `f` of a set.
    fn of(set: &Set) -> Self {
        let file = set.read("f").file;
        let mut kept = Self::new(file);
        set.log
            .iter()
            .flat_map(|it| patches_of(&set.log, it, file))
            .for_each(|patch| _ = kept.add(patch, true));
        kept
    }

    fn states(&self) -> (FileState<'_>, ImageState<'_>) {
        let Self { names, first_name, content, image, archive, .. } = self;
        let least = first_name.as_ref().map_or(Names::Track(names, archive), Names::First);
        (
            FileState { names, content, rival: None, names_archive: archive, content_archive: archive },
            ImageState { names: least, resting: None, image, rival: None },
        )
    }
}

#[test]
fn an_image_and_its_readers_agree_with_the_track_and_the_definition() {
    // Patches taken directly and not, reads answered and not, differences sent, trials answered, and names at rest.
    let mut counts = [0; 7];
    for seed in seeds(120) {
        let (world, mut rng) = (World::calm(seed), StdRng::seed_from_u64(seed));
        let (file, order) = (world.files()[0], shuffled(&world.log, &mut rng));
        let (mut kept, mut pictures) = (Kept::new(file), [None::<Picture>, None, None]);
        for (count, signed) in (1..).zip(&order) {
            let repeat = rng.gen_bool(0.15).then(|| order[rng.gen_range(0..count)]);
            for patch in
                [*signed].into_iter().chain(repeat).flat_map(|it| patches_at(count, &world.log, it, file))
            {
                if count % 4 > 0 && kept.patches.iter().any(|it| it.own_listing().as_ref() == Some(&patch)) {
                    continue;
                }
                let (is_content, is_direct) =
                    (patch.touches(TrackKind::Content), kept.add(patch, rng.gen_bool(0.95)));
                counts[usize::from(!is_direct)] += usize::from(is_content);
            }
            if rng.gen_bool(0.1) {
                kept.image = codec::decode(&codec::encode(&kept.image)).unwrap();
            }
            let (track, image) = kept.states();
            if let Some(leaves) = image.leaves().unwrap() {
                assert_eq!(leaves, Replay::new(file, &kept.patches).leaves(None), "seed {seed}");
            }
            for (_, claim) in kept.content.pending_claims().chain(kept.names.pending_claims()) {
                let Some(answer) = image.trial(claim, &mut |_| false).unwrap() else { continue };
                assert_eq!(
                    answer,
                    (track.rivals(claim).unwrap(), track.trial(claim).unwrap()),
                    "seed {seed}"
                );
                counts[5] += 1;
            }

            let ops = Vec::from_iter(
                (0..rng.gen_range(0..3)).map(|_| order[rng.gen_range(count.saturating_sub(3)..count)].id),
            );
            let conflicts = [
                WantedConflicts::None,
                WantedConflicts::Own(ops.clone()),
                WantedConflicts::Holding(ops.clone()),
            ];
            let lines = rng.gen_bool(0.3).then(|| rng.gen_range(0..9)..rng.gen_range(0..30));
            let wanted = Wanted { lines, conflicts: conflicts.choose(&mut rng).unwrap().clone(), fates: ops };
            let picture = pictures.choose_mut(&mut rng).unwrap();
            let Some(update) = kept.image.since(picture.as_ref().map(Picture::version)) else { continue };
            let head = image.head(&wanted).unwrap();
            if let Some(resting) = RestingName::of(&kept.names, &kept.archive).unwrap() {
                let tracked = ImageState { names: Names::Track(&kept.names, &kept.archive), ..image };
                let answers =
                    |it: ImageState| (it.head(&wanted), it.has_path(), [true, false].map(|p| it.is_calm(p)));
                assert_eq!(
                    answers(ImageState { resting: Some(&resting), ..tracked }),
                    answers(tracked),
                    "seed {seed}"
                );
                counts[6] += 1;
            }
            counts[2 + usize::from(head.is_none())] += 1;
            counts[4] += usize::from(update.base.is_none());
            let head =
                head.unwrap_or_else(|| track.view(&Wanted { lines: Some(0..0), ..wanted.clone() }).unwrap());
            let picture = picture.insert(Picture::updated(picture.as_ref(), &update).unwrap());
            let view = picture.fill(head, wanted.lines.clone()).unwrap();
            assert_eq!(spelt_out(&view), spelt_out(&track.view(&wanted).unwrap()), "seed {seed}");
            assert_eq!(kept.image.content(), Some(kept.content.content()));
        }
    }
    assert!(counts.iter().all(|&count| count > 100) && 4 * counts[0] > counts[1], "{counts:?}");
}

/// A patch in a line.
fn in_short(patch: &Patch) -> String {
    let id = |it: &EditId| format!("{:02x}{:02x}.{}", it.op.0[0], it.op.0[1], it.index);
    let span = |it: &Span| format!("{}:{}+{}", id(&it.edit), it.start, it.count);
    let piece = |it: &Piece| match it {
        Piece::Text(text) => format!("{text:?}"),
        Piece::Blob(blob) => format!("blob {}", blob.hash.0[0]),
        Piece::Copy(lines) => format!("copy {}", span(lines)),
    };
    let hunk = |it: &Hunk| {
        let (spends, lines) =
            (Vec::from_iter(it.spends.iter().map(span)), Vec::from_iter(it.lines.iter().map(piece)));
        format!("[{} -> {}]", spends.join(" "), lines.join(" "))
    };
    let edit = |(_, it): &(u32, Edit)| {
        let named = [it.settles(), it.keeps(), &it.terms().after]
            .map(|it| Vec::from_iter(it.iter().map(id)).join(" "));
        let what = match it {
            Edit::Create { entry, content, .. } => {
                format!("create {:?} {:?}", entry.mode, content.as_ref().map(piece))
            }
            Edit::Name { change, .. } => {
                format!("name {:?}", change.as_ref().map(|it| (id(&it.spends), &it.entry)))
            }
            Edit::Content { hunks, .. } => hunks.iter().map(hunk).collect(),
        };
        format!("\n      {:?} {what} settles, keeps, after {named:?}", it.terms().manner)
    };
    let (own, role) = (id(&EditId { op: patch.op, index: 0 }), format!("{:?}", patch.role));
    format!(
        "{own} {:?} at {} {role:.200}{}",
        patch.format,
        patch.stamp,
        String::from_iter(patch.edits.iter().map(edit))
    )
}

/// As on a node: patches come in batches, and the image and its track are stored, loaded and drawn anew between them.
#[test]
fn an_image_equals_the_definition_after_every_batch_and_in_the_past() {
    for_worlds(400, check_orders);
}

#[test]
fn an_image_names_the_rivals_that_its_track_does() {
    check_orders(4_294_990_411);
    check_orders(3468);
}

fn check_orders(seed: u64) {
    let is_shown = std::env::var("OGV_SEED").is_ok();
    let (world, mut rng) = (World::calm(seed), StdRng::seed_from_u64(seed));
    // As signed, with neighbours swapped a few times, and in any order.
    for swaps in [Some(0), Some(1), Some(4), Some(16), None] {
        let mut order = swaps.map_or_else(|| shuffled(&world.log, &mut rng), |_| world.log.iter().collect());
        for _ in 0..swaps.unwrap_or(0) * (order.len() - 1) {
            let at = rng.gen_range(1..order.len());
            let is_staged = |it: &&Signed| matches!(it.op.body, Body::Staged(_) | Body::Publish(_));
            if !order[at].op.parents.contains(&order[at - 1].id) && !order[at - 1..=at].iter().any(is_staged)
            {
                order.swap(at - 1, at);
            }
        }
        let (file, mut patches) = (world.files()[0], Vec::new());
        for (count, signed) in (1..).zip(&order) {
            let repeat = rng.gen_bool(0.1).then(|| order[rng.gen_range(0..count)]);
            for patch in
                [*signed].into_iter().chain(repeat).flat_map(|it| patches_at(count, &world.log, it, file))
            {
                if count % 4 == 0
                    || !patches.iter().any(|it: &Patch| it.own_listing().as_ref() == Some(&patch))
                {
                    patches.push(patch);
                }
            }
        }
        check_batches(seed, file, &patches, &mut rng, is_shown);
    }
}

/// The definition has no sides, so their blobs are compared with those that were signed. A credit may be a lie.
fn check_blobs(seed: u64, view: &FileView, patches: &[Patch]) {
    let edits = || patches.iter().flat_map(|it| it.edits.iter().map(|(index, edit)| (it.op, *index, edit)));
    let contenders = view.conflicts.iter().flat_map(|it| &it.contenders);
    let sides =
        contenders.flat_map(|it| if let Proposal::Hunks(all) = &it.proposal { &all[..] } else { &[] });
    for lines in sides.flat_map(|side| [&side.base, &side.lines]).chain([&view.lines]) {
        let (Some(blob), [origin]) = (&lines.blob, &lines.origins[..]) else { continue };
        let EditId { op, index } = view.source(origin.edit).edit;
        if edits().all(|(.., edit)| edit.terms().credits.is_empty()) {
            let (.., writer) = edits().find(|it| (it.0, it.1) == (op, index)).unwrap();
            let mut each = writer.pieces().flat_map(|it| std::iter::repeat_n(it, it.line_count() as usize));
            assert_eq!(
                each.nth(origin.start as usize),
                Some(&Piece::Blob(blob.clone())),
                "blob, seed {seed}"
            );
        }
    }
}

fn check_batches(seed: u64, file: FileId, patches: &[Patch], rng: &mut StdRng, is_shown: bool) {
    let (mut kept, mut spills) = (Kept::new(file), MemoryArchive::default());
    let (mut done, mut picture, mut past) = (0, None::<Picture>, Vec::<(Still, _)>::new());
    for patch in patches {
        kept.archive.push(patch.clone());
        spills.push(patch.clone());
    }
    let given =
        |range: std::ops::Range<usize>| range.map(|at| (&patches[at], receipt(&patches[at]), at as u64));
    while done < patches.len() {
        let Kept { archive, names, first_name, content, image, lazy: (lazy, had), .. } = &mut kept;
        let next = &patches[done];
        for (_, edit) in next.edits.iter().filter(|(_, it)| matches!(it, Edit::Content { .. })) {
            let contests = || content.contests(edit, archive).unwrap();
            assert!(!image.is_free(next.op, edit) || !contests(), "free, seed {seed}");
        }
        let direct = rng.gen_bool(0.97).then(|| image.add(next, receipt(next))).flatten();
        let end = patches
            .len()
            .min(done + if direct.is_some() { 1 } else { *[1, 1, 1, 2, 5].choose(rng).unwrap() });
        for patch in patches[done..end].iter().filter(|_| is_shown) {
            println!("{done} {} {}", if direct.is_some() { "image" } else { "track" }, in_short(patch));
        }
        let mut changes = direct.unwrap_or_else(|| {
            lazy.add_all(given(std::mem::replace(had, end)..done), &spills).unwrap();
            lazy.add_with_image(image, given(done..end), &spills).unwrap()
        });
        names.add_all(given(done..end), archive).unwrap();
        let mut expected = content.add_noting(given(done..end), archive).unwrap();
        for (patch, receipt, locator) in given(done..end) {
            match locator {
                0 => *first_name = FirstName::of(patch, receipt),
                _ => _ = first_name.take_if(|name| !name.add(patch, receipt)),
            }
        }
        done = end;
        match rng.gen_range(0..30) {
            0..4 => *image = codec::decode(&codec::encode(image)).unwrap(),
            4..8 => {
                let checkpoint = lazy.checkpoint_keeping(rng.gen_range(0..3));
                spills.spill(checkpoint.spilled);
                *lazy = Track::restore(&checkpoint.head).unwrap();
            }
            8 => *image = Image::of(content, archive).unwrap(),
            _ => {}
        }

        let ((track, image), plain) = (kept.states(), Replay::new(file, &patches[..done]).leaves(None));
        assert_eq!(track.leaves().unwrap(), plain, "track, seed {seed}");
        let content = kept.content.content();
        kept.image.content().inspect(|own| assert_eq!(*own, content, "content, seed {seed}"));
        image.leaves().unwrap().inspect(|own| assert_eq!(*own, plain, "leaves, seed {seed}"));
        for changes in [&mut changes, &mut expected] {
            changes.retain(|change| change.before != change.after);
        }
        assert_eq!(changes, expected, "changes, seed {seed}");
        for (_, claim) in kept.content.pending_claims().chain(kept.names.pending_claims()) {
            let expected = || (track.rivals(claim).unwrap(), track.trial(claim).unwrap());
            image
                .trial(claim, &mut |_| false)
                .unwrap()
                .inspect(|own| assert_eq!(*own, expected(), "trial, seed {seed}"));
        }
        assert_eq!(
            kept.image.open_conflicts() as usize,
            kept.content.conflict_ids().count(),
            "open, seed {seed}"
        );
        for id in kept.content.conflict_ids() {
            let expected = || kept.content.outline(id, &kept.archive).unwrap();
            kept.image
                .outline(id)
                .inspect(|own| assert_eq!(Some(own), expected().as_ref(), "outline, seed {seed}"));
        }
        let ops = Vec::from_iter(
            (0..rng.gen_range(0..3)).map(|_| patches[rng.gen_range(done.saturating_sub(6)..done)].op),
        );
        let conflicts = [
            WantedConflicts::None,
            WantedConflicts::All,
            WantedConflicts::Own(ops.clone()),
            WantedConflicts::Holding(ops.clone()),
        ];
        let lines = rng.gen_bool(0.2).then(|| rng.gen_range(0..9)..rng.gen_range(0..30));
        let wanted = Wanted { lines, conflicts: conflicts.choose(rng).unwrap().clone(), fates: ops };
        let Some(update) = kept.image.since(picture.as_ref().map(Picture::version)) else { continue };
        let by_track = || track.view(&Wanted { lines: Some(0..0), ..wanted.clone() }).unwrap();
        let now = Picture::updated(picture.as_ref(), &update).unwrap();
        let view =
            now.fill(image.head(&wanted).unwrap().unwrap_or_else(by_track), wanted.lines.clone()).unwrap();
        assert_eq!(spelt_out(&view), spelt_out(&track.view(&wanted).unwrap()), "view, seed {seed}");
        check_blobs(seed, &view, patches);
        past.push((
            kept.image.still(past.last().map(|it| &it.0)).unwrap(),
            (by_track(), wanted.lines.clone(), view),
        ));

        // A reader goes back to an earlier version, and may go on from there.
        let (still, (head, lines, view)) = past.choose(rng).unwrap();
        let then =
            Picture::updated(Some(&now), &still.since_within(Some(now.version()), usize::MAX).unwrap())
                .unwrap();
        assert_eq!(
            spelt_out(&then.fill(head.clone(), lines.clone()).unwrap()),
            spelt_out(view),
            "past, seed {seed}"
        );
        picture = [picture, Some(now), Some(then)].into_iter().choose(rng).unwrap();
    }
}

/// Claims keep the name, some having seen others, and are published in any order.
#[test]
fn a_first_name_agrees_with_its_track_while_claims_keep_it() {
    for seed in seeds(60) {
        let (mut rng, mut set, mut pending) = (StdRng::seed_from_u64(seed), Set::new(), Vec::new());
        let file = set.read("f").file;
        for _ in 0..8 {
            let mut keep = deciding(TrackKind::Name, file, &[], &[file.0]);
            let signed = if pending.is_empty() || rng.gen_bool(0.6) {
                let Edit::Name { terms, .. } = &mut keep else { unreachable!() };
                terms.after.extend(pending.choose(&mut rng).filter(|_| rng.r#gen()).map(|it| nth(it, 0)));
                pending.push(set.claim(rng.gen_range(1_000..1_000_000), [keep]));
                pending[pending.len() - 1].clone()
            } else {
                step(&pending.swap_remove(rng.gen_range(0..pending.len())), Step::Publish)
            };
            set = set.and([&signed]);
            let kept = Kept::of(&set);
            let ((track, image), wanted) = (kept.states(), crate::world::everything(&set.log));
            assert!(matches!(image.names, Names::First(_)) && image.is_calm(true).unwrap());
            let claims = set.log.iter().filter(|it| it.op.claim().is_some());
            let wanted =
                Wanted { fates: claims.clone().map(|it| it.id).chain([file.0.op]).collect(), ..wanted };
            let view = image.view(&wanted).unwrap().unwrap();
            assert_eq!(spelt_out(&view), spelt_out(&track.view(&wanted).unwrap()), "seed {seed}");
            assert_eq!(image.names.has_claims(), !pending.is_empty());
            for claim in pending.iter().map(|it| it.id) {
                let expected = (track.rivals(claim).unwrap(), track.trial(claim).unwrap());
                assert_eq!(image.trial(claim, &mut |_| false).unwrap(), Some(expected));
            }
            for kept_edit in claims.map(|it| nth(it, 0)).chain([file.0]) {
                let edit = deciding(TrackKind::Name, file, &[], &[kept_edit]);
                assert_eq!(image.names.contests(&edit), kept.names.contests(&edit, &kept.archive));
            }
        }
    }
}

#[test]
fn a_settled_edit_that_comes_again_is_not_applied_although_its_gaps_are_live() {
    let base = Set::new();
    let (file, edit) = (base.read("f").file, edits(1_000, [base.write("f", &[0], "held")]));
    let held = Held { file, track: TrackKind::Content, edit: nth(&edit, 0) };
    let hold = crate::world::sign_at(Level::FORMAT_2, 0, Body::Hold(vec![held]), &[]);
    let drop = edits(2_000, [deciding(TrackKind::Content, file, &[held.edit], &[])]);
    let settled = base.and([&edit, &hold, &drop]);
    let mut kept = Kept::of(&settled.and([&edits(3_000, [settled.write("f", &[3], "later")])]));
    assert!(!kept.add(edit.patches().remove(&file).unwrap(), true));
}

/// Long enough for many folds, of a base large enough that the tail before it is kept.
#[test]
fn a_reader_of_a_large_file_is_sent_about_what_has_changed() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut line = || format!("{:032x}\n", rng.r#gen::<u128>());
    let text = String::from_iter((0..3_000).map(|_| line()));
    let create = crate::story::Story::new(&text).log.remove(0);
    let file = FileId(EditId { op: create.id, index: 0 });
    let mut kept = Kept::new(file);
    kept.add(create.patches().remove(&file).unwrap(), true);
    let mut picture = Picture::updated(None, &kept.image.since(None).unwrap()).unwrap();
    let (mut sent, mut deepest, mut stills) = (0, file.0, Vec::<(Still, Image)>::new());
    for number in 0..1_400 {
        let (hunks, terms) = (
            vec![crate::story::hunk(file.0, 2 * number..2 * number + 2, &line())],
            Terms { after: vec![deepest], ..Terms::default() },
        );
        let edit = Edit::Content { file: file.0, hunks, settles: Vec::new(), keeps: Vec::new(), terms };
        let signed =
            crate::world::sign_at(Level::FORMAT_2, 1_000 * u64::from(number), Body::Edits(vec![edit]), &[]);
        deepest = EditId { op: signed.id, index: 0 };
        assert!(kept.add(signed.patches().remove(&file).unwrap(), true));
        if number % 7 == 0 {
            stills.push((kept.image.still(stills.last().map(|it| &it.0)).unwrap(), kept.image.clone()));
        }
        if number % 50 == 49 {
            let update = kept.image.since(Some(picture.version())).unwrap();
            sent += codec::size(&update);
            picture = Picture::updated(Some(&picture), &update).unwrap();
        }
    }
    assert!(sent < 1_400 * 170, "{sent}");
    // A reader of an earlier version is sent what it would have been then.
    let versions = stills.iter().step_by(9).map(|(_, image)| Some(image.since(None).unwrap().version));
    for known in versions.chain([None]) {
        for ((still, image), most) in stills.iter().zip([usize::MAX, 2_000].into_iter().cycle()) {
            assert_eq!(still.since_within(known, most), image.since_within(known, most));
        }
    }
    let (track, image) = kept.states();
    for lines in [None, Some(2_000..2_100)] {
        let wanted = Wanted { lines, ..Wanted::default() };
        let view = picture.fill(image.head(&wanted).unwrap().unwrap(), wanted.lines.clone()).unwrap();
        assert_eq!(spelt_out(&view), spelt_out(&track.view(&wanted).unwrap()));
        assert_eq!(spelt_out(&view), spelt_out(&image.view(&wanted).unwrap().unwrap()));
    }
}

/// An entry every millisecond, from reads that are up to 100 ms old, and from regions 0, 30 and 75 ms away.
#[test]
fn an_image_takes_the_entries_of_a_busy_list_by_itself() {
    use crate::lists::{sign, splice};
    for is_at_top in [false, true] {
        let (mut rng, create) =
            (StdRng::seed_from_u64(1), sign(0, crate::authors::create("f", "title\nold\n")));
        let file = FileId(nth(&create, 0));
        let (mut kept, mut edits, mut flying, mut tracked) = (Kept::new(file), Vec::new(), Vec::new(), 0);
        kept.add(create.patches().remove(&file).unwrap(), true);
        for now in 1_000..2_000 {
            if now % 10 == 0 {
                let view = kept.states().0.view(&Wanted::default()).unwrap();
                let at = if is_at_top { 1 } else { view.total_lines as usize };
                edits.push(splice(&view, at..at, vec![crate::story::text("entry\n")]));
            }
            let edit = edits[edits.len().saturating_sub(10)..].choose(&mut rng).unwrap().clone();
            let signed = sign(now, crate::authors::with_manner(edit, Manner::Entry));
            flying.push((now + [0, 30, 75].choose(&mut rng).unwrap(), signed));
            for (_, signed) in flying.extract_if(.., |(due, _)| *due <= now) {
                tracked += usize::from(!kept.add(signed.patches().remove(&file).unwrap(), true));
            }
        }
        assert_eq!(tracked, 1, "only the first entry goes to the track");
        assert_eq!(kept.states().1.leaves().unwrap(), Some(Replay::new(file, &kept.patches).leaves(None)));
    }
}

#[test]
fn an_image_that_its_track_does_not_fit_is_made_again() {
    use crate::story::{Story, hunk};
    let mut story = Story::new("a\nb\nc\nd\n");
    let file = FileId(story.base);
    story.write(hunk(story.base, 0..4, ""));
    story.write(hunk(story.base, 4..5, "e\n"));
    let [create, removal, append] =
        [0, 1, 2].map(|at| patches_of(&story.log, &story.log[at], file).remove(0));
    let mut kept = Kept::new(file);
    kept.add(create, false);
    kept.image.add(&removal, receipt(&removal)).unwrap();
    kept.add(append, false);
    assert_eq!(kept.image.content(), Some(api::Content::Text("a\nb\nc\nd\ne\n".into())));
}
