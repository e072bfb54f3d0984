#include "http/status_page.h"

#include <array>

namespace prefixsort {
namespace {

struct WebFile {
  std::string_view path;
  const char* content_type;
  std::string_view text;
};

constexpr const char* kScript = "text/javascript; charset=utf-8";
constexpr const char* kPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

constexpr auto kFiles = std::to_array<WebFile>({
    {
        "/",
        "text/html; charset=utf-8",
#include "http/web/index.html.inc"
    },
    {
        "/status.css",
        "text/css; charset=utf-8",
#include "http/web/status.css.inc"
    },
    {
        "/status.js",
        kScript,
#include "http/web/status.js.inc"
    },
    {
        "/elements.js",
        kScript,
#include "http/web/elements.js.inc"
    },
    {
        "/jobs.js",
        kScript,
#include "http/web/jobs.js.inc"
    },
    {
        "/nodes.js",
        kScript,
#include "http/web/nodes.js.inc"
    },
    {
        "/times.js",
        kScript,
#include "http/web/times.js.inc"
    },
    {
        "/usage.js",
        kScript,
#include "http/web/usage.js.inc"
    },
});

}  // namespace

bool serve_status_page(HttpConnection& connection, const Target& target) {
  for (const WebFile& file : kFiles) {
    if (!target.match(file.path)) continue;
    connection.respond({200, file.content_type, {{"Content-Security-Policy", kPolicy}}}, file.text);
    return true;
  }
  return false;
}

}  // namespace prefixsort
