#pragma once

#include <string>

#include "gen/key_kinds.h"

namespace prefixsort {

// Keys like those of a web crawl: a few sites hold many of the pages, and a site's pages look alike.
void append_url(KeyDraw& draw, std::string& out);
void append_cdx_line(KeyDraw& draw, std::string& out);
void append_capture(KeyDraw& draw, std::string& out);
void append_popular_url(KeyDraw& draw, std::string& out);

}  // namespace prefixsort
