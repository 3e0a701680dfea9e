//! The local web page. The browser only draws: this process holds the key, reads the cluster and signs.

mod api;
mod assets;
mod guard;
mod wire;

use std::net::Ipv4Addr;
use std::sync::Arc;

use axum::routing::post;
use axum::{Router, middleware};
use ogv_client::Client;
use ogv_core::{Result, fail};
use tokio::net::TcpListener;

use crate::guard::Guard;

/// A page that has its port, and is not served yet.
pub struct Ui {
    listener: TcpListener,
    guard: Arc<Guard>,
}

impl Ui {
    /// Listens on loopback, and nowhere else. Port 0 picks a free one. A link lets one browser in, and
    /// `next_link` is given another each time that one is used.
    pub async fn bind(port: u16, next_link: impl Fn(&str) + Send + Sync + 'static) -> Result<Self> {
        let listener = match TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await {
            Ok(listener) => listener,
            Err(cause) => fail!(Io, "cannot listen on port {port}: {cause}; choose another, or leave it out"),
        };
        let guard = Arc::new(Guard::new(listener.local_addr()?.port(), Box::new(next_link)));
        Ok(Self { listener, guard })
    }

    pub fn link(&self) -> String {
        self.guard.link()
    }

    /// Serves until the process ends.
    #[ogv_core::boxed(?Send)]
    pub async fn serve(self, client: Client) -> Result<()> {
        let router = Router::new()
            .nest("/api", api::router(client))
            .route_layer(middleware::from_fn_with_state(self.guard.clone(), guard::require_session))
            .route("/enter", post(guard::enter).with_state(self.guard.clone()))
            .merge(assets::router())
            .layer(middleware::from_fn(guard::require_own_site));
        Ok(axum::serve(self.listener, router).await?)
    }
}
