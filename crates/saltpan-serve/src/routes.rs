//! What each URL answers. Only requests that have the token get here.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Path, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::map_response;
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use bytes::Bytes;
use http_range::HttpRange;
use saltpan_files::{ZarrChunk, ZarrEntry, ZarrStore};

use crate::buffers::Buffers;
use crate::failure::Failure;
use crate::listener::Origin;
use crate::log::Log;
use crate::token::Token;
use crate::versions::Versions;

const LATEST: &str = "latest";
/// It outlasts the usual wait for a node that restarts.
const ANSWER_LIMIT: Duration = Duration::from_secs(100);

pub(crate) struct Service {
    pub(crate) origin: Origin,
    pub(crate) token: Token,
    pub(crate) versions: Versions,
    pub(crate) buffers: Buffers,
    pub(crate) log: Log,
    /// Requests for the newest version wait here, and not each on a thread.
    pub(crate) pinning: Arc<tokio::sync::Mutex<()>>,
}

type Answer = Result<Response, Failure>;

pub(crate) fn router(service: Arc<Service>) -> Router {
    Router::new()
        .route("/{token}/{version}", get(root))
        .route("/{token}/{version}/", get(root))
        .route("/{token}/{version}/{*key}", get(key))
        .fallback(async || Failure::UnknownKey)
        .layer(map_response(with_safeguards))
        .with_state(service)
}

/// No cache may outlast a change of rights, and no browser may run a name or pass the token on.
async fn with_safeguards(response: Response) -> impl IntoResponse {
    let headers = [
        (header::CACHE_CONTROL, "no-store"),
        (header::CONTENT_SECURITY_POLICY, "default-src 'none'"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    (headers, response)
}

async fn root(
    State(service): State<Arc<Service>>,
    Path((_, version)): Path<(String, String)>,
    headers: HeaderMap,
) -> Answer {
    if version != LATEST {
        return service.answer(&version, "", &headers).await;
    }
    let id = service.in_time(Arc::clone(&service).newest()).await?;
    // Through a tunnel, the client knows the server by another name.
    let host = headers.get(header::HOST).and_then(|it| Authority::try_from(it.as_bytes()).ok());
    Ok(service.url(host.as_ref().map(Authority::as_str), &id).into_response())
}

async fn key(
    State(service): State<Arc<Service>>,
    Path((_, version, key)): Path<(String, String, String)>,
    headers: HeaderMap,
) -> Answer {
    if version == LATEST {
        return Err(Failure::NoVersion);
    }
    service.answer(&version, &key, &headers).await
}

impl Service {
    pub(crate) fn url(&self, authority: Option<&str>, id: &str) -> String {
        let (scheme, authority) = (self.origin.scheme, authority.unwrap_or(&self.origin.authority));
        format!("{scheme}://{authority}/{}/{id}", self.token.reveal())
    }

    async fn answer(&self, id: &str, key: &str, headers: &HeaderMap) -> Answer {
        let store = self.versions.get(id).ok_or(Failure::Expired)?;
        Ok(match store.find(key) {
            ZarrEntry::Document(it) => part_of(Bytes::from_owner(it), "application/json", headers),
            ZarrEntry::Chunk(chunk) => {
                let bytes = self.in_time(self.read(store, chunk)).await?;
                // The read may have taken longer than an unused version is kept.
                self.versions.get(id);
                part_of(bytes, "application/octet-stream", headers)
            }
            ZarrEntry::Group(names) => {
                let folder = format!("/{}/{id}/{key}", self.token.reveal());
                listing(folder.trim_end_matches('/'), &names).into_response()
            }
            ZarrEntry::Absent => StatusCode::NOT_FOUND.into_response(),
            ZarrEntry::Unknown => return Err(Failure::UnknownKey),
        })
    }

    /// A chunk is read whole before its status is sent, so no failure can follow a 200.
    async fn read(&self, store: Arc<ZarrStore>, chunk: ZarrChunk) -> Result<Bytes, Failure> {
        let mut buffer = self.buffers.take().await.ok_or(Failure::Busy)?;
        on_thread(move || {
            let out = buffer.resized(chunk.bytes);
            store.read(chunk, out).map(|()| Bytes::from_owner(buffer))
        })
        .await
    }

    async fn newest(self: Arc<Self>) -> Result<String, Failure> {
        let turn = Arc::clone(&self.pinning).lock_owned().await;
        on_thread(move || {
            let _turn = turn;
            Ok(self.versions.newest()?.0)
        })
        .await
    }

    async fn in_time<T>(
        &self,
        call: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let result = tokio::time::timeout(ANSWER_LIMIT, call).await.unwrap_or(Err(Failure::Busy));
        if let Err(Failure::Pool(error)) = &result {
            self.log.write(error.to_string());
        }
        result
    }
}

/// The call goes on if its request is given up, and keeps what it holds until it ends.
async fn on_thread<T: Send + 'static>(
    call: impl FnOnce() -> saltpan_client::Result<T> + Send + 'static,
) -> Result<T, Failure> {
    Ok(tokio::task::spawn_blocking(call).await.map_err(|_| Failure::Busy)??)
}

/// Honours a `Range` of one run. fsspec would take the whole for the part that it asked for.
fn part_of(bytes: Bytes, kind: &'static str, request: &HeaderMap) -> Response {
    let headers = [(header::CONTENT_TYPE, kind), (header::ACCEPT_RANGES, "bytes")];
    let Some(asked) = request.get(header::RANGE) else { return (headers, bytes).into_response() };
    let len = bytes.len() as u64;
    match HttpRange::parse_bytes(asked.as_bytes(), len).as_deref() {
        Ok(&[HttpRange { start, length }]) if length > 0 => {
            let range =
                [(header::CONTENT_RANGE, format!("bytes {start}-{}/{len}", start + length - 1))];
            let part = bytes.slice(start as usize..(start + length) as usize);
            (StatusCode::PARTIAL_CONTENT, headers, range, part).into_response()
        }
        _ => {
            let range = [(header::CONTENT_RANGE, format!("bytes */{len}"))];
            (StatusCode::RANGE_NOT_SATISFIABLE, range).into_response()
        }
    }
}

/// A group's children, for clients that do not use consolidated metadata.
fn listing(folder: &str, names: &[String]) -> Html<String> {
    let mut page = String::from("<!DOCTYPE html>\n");
    for name in names {
        // fsspec does not decode a link, so no more is encoded than could end the attribute.
        let link = format!("{folder}/{name}").replace('"', "%22").replace('\'', "%27");
        let link = link.replace('<', "%3C").replace('>', "%3E");
        let _ = writeln!(page, "<a href=\"{link}\">{}</a><br>", html_escape::encode_text(name));
    }
    Html(page)
}
