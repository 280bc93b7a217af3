//! Accepting connections, and the bounds on them. Each has one request at a time.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use axum::Router;
use axum::http::{HeaderValue, Request, header};
use axum::response::IntoResponse;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service as _, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use crate::failure::Failure;
use crate::listener::{Listener, Tls};
use crate::routes::{Service, router};

/// It leaves room under the usual limit of 1,024 open files.
const MOST_CONNECTIONS: usize = 512;
/// With fewer places free, each connection ends after its answer, so that those which wait get a turn.
const CROWDED_BELOW: usize = MOST_CONNECTIONS / 4;
const MOST_HEAD_BYTES: usize = 16 << 10;
/// A connection that sends no request for this long, or takes nothing of an answer, is closed.
const IDLE_LIMIT: Duration = Duration::from_secs(30);
/// Likewise in a crowded server, for one that has not shown the token yet.
const STRANGERS_LIMIT: Duration = Duration::from_secs(3);
const CHECK_EVERY: Duration = Duration::from_millis(500);

struct Connection {
    service: Arc<Service>,
    router: Router,
    places: Arc<Semaphore>,
    has_shown_token: AtomicBool,
}

pub(crate) async fn serve(listener: Listener, service: Arc<Service>) -> Result<()> {
    let (socket, router) = (TcpListener::from_std(listener.socket)?, router(Arc::clone(&service)));
    let places = Arc::new(Semaphore::new(MOST_CONNECTIONS));
    loop {
        let place = Arc::clone(&places).acquire_owned().await?;
        let stream = match socket.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                service.log.write(format!("cannot accept a connection: {error}"));
                tokio::time::sleep(Duration::from_millis(50)).await;
                continue;
            }
        };
        let connection = Connection {
            service: Arc::clone(&service),
            router: router.clone(),
            places: Arc::clone(&places),
            has_shown_token: false.into(),
        };
        let tls = listener.tls.clone();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = connection.run(stream, tls) => {}
                () = connection.until_unwelcome() => {}
            }
            drop(place);
        });
    }
}

impl Connection {
    /// Its failures are the client's business, and could have a part of a request in them.
    async fn run(&self, stream: TcpStream, tls: Option<Tls>) -> Result<()> {
        stream.set_nodelay(true)?;
        // Otherwise a reader that has stopped would keep its chunk's buffer for ever.
        rustix::net::sockopt::set_tcp_user_timeout(&stream, IDLE_LIMIT.as_millis() as u32)?;
        match tls {
            Some(Tls(acceptor)) => self.speak_http(acceptor.accept(stream).await?).await,
            None => self.speak_http(stream).await,
        }
    }

    async fn speak_http(&self, stream: impl AsyncRead + AsyncWrite + Unpin) -> Result<()> {
        let answer = |request: Request<Incoming>| async move {
            let given = request.uri().path().split('/').nth(1).unwrap_or_default();
            let has_token = self.service.token.matches(given);
            self.has_shown_token.fetch_or(has_token, Ordering::Relaxed);
            let mut response = match has_token {
                true => TowerToHyperService::new(self.router.clone()).call(request).await?,
                false => Failure::BadToken.into_response(),
            };
            if !has_token || self.is_crowded() {
                response
                    .headers_mut()
                    .insert(header::CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, std::convert::Infallible>(response)
        };
        let mut http = http1::Builder::new();
        // Without `writev`, each connection would copy its chunk into a buffer of its own.
        http.writev(true).max_buf_size(MOST_HEAD_BYTES);
        http.timer(TokioTimer::new()).header_read_timeout(IDLE_LIMIT);
        Ok(http.serve_connection(TokioIo::new(stream), service_fn(answer)).await?)
    }

    /// Returns once it has gone without the token for too long, in a handshake of TLS as well.
    async fn until_unwelcome(&self) {
        let accepted = Instant::now();
        while !self.has_shown_token.load(Ordering::Relaxed) {
            if accepted.elapsed() > if self.is_crowded() { STRANGERS_LIMIT } else { IDLE_LIMIT } {
                return;
            }
            tokio::time::sleep(CHECK_EVERY).await;
        }
        std::future::pending().await
    }

    fn is_crowded(&self) -> bool {
        self.places.available_permits() < CROWDED_BELOW
    }
}
