//! The connection to the host. The library gives each message a task of its own, so only here are they in order.

use std::sync::Arc;
use std::sync::mpsc::Sender;

use rmcp::RoleServer;
use rmcp::model::{ClientNotification, ClientRequest, JsonRpcMessage, RequestId};
use rmcp::service::{RxJsonRpcMessage, TxJsonRpcMessage};
use rmcp::transport::Transport;
use rmcp::transport::async_rw::DEFAULT_MAX_LINE_LENGTH;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};

use crate::args::leave_out_blanks;
use crate::turns::Line;

/// The method of a request that stands for one which could not be read. Its parameters have the `cause`.
pub const UNREADABLE: &str = "ogv/unreadable";
/// In one message. Each may take hundreds of bytes once it is parsed, and the library parses it several times.
const MOST_VALUES: usize = 100_000;

/// Copies the host's messages. The library would pass over a request with half an emoji in silence, and the host would
/// wait for ever. So each such one is replaced, as is one with too many values.
pub async fn pass_on(
    input: impl AsyncRead + Unpin,
    mut output: impl AsyncWrite + Unpin,
) -> std::io::Result<()> {
    #[derive(Deserialize)]
    struct Request {
        id: RequestId,
        #[serde(rename = "method")]
        _method: String,
    }
    let mut input = BufReader::new(input);
    loop {
        let mut line = Vec::new();
        if (&mut input).take(DEFAULT_MAX_LINE_LENGTH as u64).read_until(b'\n', &mut line).await? == 0 {
            return Ok(());
        }
        let is_large = ogv_core::json_values(&line) > MOST_VALUES;
        let cause = match is_large {
            true => Some(format!("it has more than {MOST_VALUES} values; make it in parts")),
            false => serde_json::from_slice::<Value>(&line)
                .err()
                .map(|cause| format!("{cause}; a string may end within an emoji")),
        };
        if let Some(cause) = cause
            && let Ok(Request { id, .. }) = serde_json::from_slice(&line)
        {
            let params = json!({"cause": cause});
            let request = json!({"jsonrpc": "2.0", "id": id, "method": UNREADABLE, "params": params});
            line = format!("{request}\n").into();
        } else if is_large {
            line = b"\n".into();
        }
        output.write_all(&line).await?;
    }
}

/// Reports each cancellation before any later message is read, and gives each call its turn.
pub struct Host<T> {
    pub messages: T,
    pub cancelled: Sender<RequestId>,
    pub line: Line,
}

impl<T: Transport<RoleServer>> Transport<RoleServer> for Host<T> {
    type Error = T::Error;

    fn send(
        &mut self,
        message: TxJsonRpcMessage<RoleServer>,
    ) -> impl Future<Output = Result<(), Self::Error>> + Send + 'static {
        self.messages.send(message)
    }

    async fn receive(&mut self) -> Option<RxJsonRpcMessage<RoleServer>> {
        let mut message = self.messages.receive().await?;
        if let JsonRpcMessage::Request(asked) = &mut message
            && let ClientRequest::CallToolRequest(call) = &mut asked.request
        {
            call.params.arguments.iter_mut().for_each(leave_out_blanks);
            // It may last long, and changes no file.
            if call.params.name != "wait" {
                call.extensions.insert(Arc::new(self.line.join()));
            }
        }
        if let JsonRpcMessage::Notification(told) = &message
            && let ClientNotification::CancelledNotification(cancelled) = &told.notification
            && let Some(call) = &cancelled.params.request_id
        {
            self.cancelled.send(call.clone()).ok();
        }
        Some(message)
    }

    async fn close(&mut self) -> Result<(), Self::Error> {
        self.messages.close().await
    }
}
