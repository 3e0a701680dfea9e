mod calls;
mod tls;
