//! Serves the dashboard's files. They hold no data: the page reads the API with the viewer's token.

use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::{Router, routing::get};

/// The page holds a token, so it loads nothing from elsewhere and runs no inline script.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
const SCRIPT_TYPE: &str = "text/javascript; charset=utf-8";

/// Each file's path, media type and contents.
const FILES: [(&str, &str, &str); 14] = [
    ("/", "text/html; charset=utf-8", include_str!("../dashboard/index.html")),
    ("/dashboard/style.css", "text/css; charset=utf-8", include_str!("../dashboard/style.css")),
    ("/dashboard/main.js", SCRIPT_TYPE, include_str!("../dashboard/main.js")),
    ("/dashboard/access_views.js", SCRIPT_TYPE, include_str!("../dashboard/access_views.js")),
    ("/dashboard/comparison_view.js", SCRIPT_TYPE, include_str!("../dashboard/comparison_view.js")),
    ("/dashboard/api.js", SCRIPT_TYPE, include_str!("../dashboard/api.js")),
    ("/dashboard/poller.js", SCRIPT_TYPE, include_str!("../dashboard/poller.js")),
    ("/dashboard/patch.js", SCRIPT_TYPE, include_str!("../dashboard/patch.js")),
    ("/dashboard/job_list.js", SCRIPT_TYPE, include_str!("../dashboard/job_list.js")),
    ("/dashboard/job_details.js", SCRIPT_TYPE, include_str!("../dashboard/job_details.js")),
    ("/dashboard/job_views.js", SCRIPT_TYPE, include_str!("../dashboard/job_views.js")),
    ("/dashboard/node_view.js", SCRIPT_TYPE, include_str!("../dashboard/node_view.js")),
    ("/dashboard/views.js", SCRIPT_TYPE, include_str!("../dashboard/views.js")),
    ("/dashboard/elements.js", SCRIPT_TYPE, include_str!("../dashboard/elements.js")),
];

pub fn create_routes() -> Router<crate::Gateway> {
    FILES.into_iter().fold(Router::new(), |router, (path, media_type, contents)| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, contents)))
    })
}
