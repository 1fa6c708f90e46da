//! `put_tree` against a mock node that has every object.

use axum::Router;
use axum::extract::Query;
use axum::routing::{get, post};
use bytes::Bytes;
use hashfold_client::api::binary;
use hashfold_client::{Client, ClientOptions};
use hashfold_model::Object;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use tokio::net::TcpListener;

#[tokio::test]
async fn the_copies_of_a_stored_tree_and_its_blobs_are_confirmed() {
    let confirmed_hashes = Arc::new(Mutex::new(Vec::new()));
    let recorded_hashes = confirmed_hashes.clone();
    let find_missing = async move |query: Query<HashMap<String, String>>, body: Bytes| {
        if query["confirm"] == "true" {
            recorded_hashes.lock().extend(binary::decode_hashes(&body).unwrap());
        }
        binary::encode_hashes(&[])
    };
    let router = Router::new()
        .route("/v1/health", get("ok"))
        .route("/v1/objects/missing", post(find_missing));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());

    let client = Client::new(ClientOptions::new(vec![endpoint], "token".into())).unwrap();
    let blob = Object::from_blob(Bytes::from("values")).handle();
    let tree = client.put_tree(&[("tas.nc".into(), blob)]).await.unwrap();
    assert_eq!(*confirmed_hashes.lock(), [blob.hash, tree.hash]);
}
