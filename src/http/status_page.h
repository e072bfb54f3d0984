#pragma once

#include "http/http_connection.h"
#include "http/target.h"

namespace prefixsort {

// Answers if the target is one of the status page's files. They hold no data, so they need no token.
bool serve_status_page(HttpConnection& connection, const Target& target);

}  // namespace prefixsort
