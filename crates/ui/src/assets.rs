//! The page's files, which are part of the binary.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;

macro_rules! files {
    ($kind:literal: $($name:literal),*) => {
        &[$((concat!("/", $name), $kind, include_str!(concat!("../web/", $name)))),*]
    };
}

const FILES: [&[(&str, &str, &str)]; 4] = [
    &[("/", "text/html; charset=utf-8", include_str!("../web/index.html"))],
    files!("image/svg+xml": "icon.svg"),
    files!("text/css; charset=utf-8": "base.css", "views.css"),
    files!("text/javascript; charset=utf-8":
        "activity.js", "api.js", "app.js", "branches.js", "cluster.js", "conflicts.js", "diff.js", "dom.js", "file.js",
        "goto.js", "graph.js", "history.js", "merge.js", "operation.js", "pulse.js", "search.js", "tags.js", "tree.js",
        "window.js", "words.js"),
];

pub fn router() -> Router {
    FILES.into_iter().flatten().fold(Router::new(), |router, &(path, kind, text)| {
        router.route(path, get(async move || ([(CONTENT_TYPE, kind)], text)))
    })
}
