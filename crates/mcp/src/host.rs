//! The connection to the host. The library gives each message a task of its own, so only here are they in order.

use std::sync::mpsc::Sender;

use rmcp::RoleServer;
use rmcp::model::{ClientNotification, JsonRpcMessage, RequestId};
use rmcp::service::{RxJsonRpcMessage, TxJsonRpcMessage};
use rmcp::transport::Transport;

/// Reports each cancellation before any later message is read.
pub struct Host<T> {
    pub messages: T,
    pub cancelled: Sender<RequestId>,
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
        let message = self.messages.receive().await?;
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
