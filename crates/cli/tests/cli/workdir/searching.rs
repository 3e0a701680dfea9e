use super::*;

#[test]
fn grep_gathers_every_nodes_matches_in_order_with_context_and_authors() {
    let paths = Vec::from_iter((0..60).map(|number| format!("src/{number:02}")));
    let mut files = Vec::from_iter(paths.iter().map(|path| (&path[..], "hay needle hay needle")));
    files.push(("notes", "a pin b pin c d e pin"));
    let (cluster, ann, _) = story_on(Cluster::up(&["--nodes", "3", "--regions", "1"]), &files);
    cluster.ogv.ok(&["tag", "v1"]);
    ann.put("src/07", "hay needles").land();

    let found = ann.json(&["grep", "needle", "--limit", "100"]);
    let twice = paths.iter().flat_map(|path| vec![&path[..]; if path == "src/07" { 1 } else { 2 }]);
    assert_eq!(strings(&found["matches"], "path"), Vec::from_iter(twice.take(100)));
    assert_eq!(found["more"], true);
    let own = &found["matches"][14];
    assert_eq!((&own["author"], &own["text"], &own["line"]), (&"ann".into(), &"needles\n".into(), &2.into()));

    let around = "notes-1-a\nnotes:2:pin\nnotes-3-b\nnotes:4:pin\nnotes-5-c\n--\nnotes-7-e\nnotes:8:pin\n";
    assert_eq!(ann.ok(&["grep", "-rn", "-C1", "pin"]), around);
    assert_eq!(ann.ok(&["grep", "-A1", "-B0", "^[cd]$"]), "notes:5:c\nnotes:6:d\nnotes-7-e\n");
    assert_eq!(ann.cd("src").ok(&["grep", "-il", "NEEDLES", "."]), "src/07\n");
    assert_eq!(ann.ok(&["find", "NOTE"]), "notes\n");
    let none = ann.run(&["grep", "needles", "--at", "v1"]);
    assert_eq!((none.code, &none.stdout[..], &none.stderr[..]), (Some(1), "", ""));
    assert_eq!(ann.error(&["grep", "a("])["code"], "invalid");
}
