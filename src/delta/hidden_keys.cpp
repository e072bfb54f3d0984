#include "delta/hidden_keys.h"

#include <thread>

#include "base/error.h"
#include "base/size.h"
#include "delta/hidden_urls.h"
#include "protocol/rpc.h"

namespace prefixsort {

pb::HiddenKeys HiddenKeys::to_message(const std::set<std::string>& keys,
                                      const std::set<std::string>& prefixes,
                                      const std::set<std::string>& urls) {
  const auto stored = [](const std::set<std::string>& sorted) {
    KeyList list;
    for (const std::string& key : sorted) list.add(key, 1);
    return list.stored();
  };
  pb::HiddenKeys message;
  message.set_keys(stored(keys));
  message.set_prefixes(stored(prefixes));
  if (const KeyList list = list_urls(urls); list.size() > 0) message.set_urls(list.stored());
  return message;
}

uint64_t HiddenKeys::listed_bytes(const KeyList& list) {
  uint64_t bytes = 0;
  for (KeyList::Cursor cursor(list); cursor.next();) bytes += cursor.entry().key.size() + kBytesPerKey;
  return bytes;
}

pb::HiddenKeys fetch_hidden(const pb::Hiding& hiding,
                            const std::function<pb::HiddenPage(const pb::Request&)>& ask) {
  if (!hiding.has_list()) return hiding.keys();
  pb::Request request;
  *request.mutable_read_hidden()->mutable_list() = hiding.list();
  std::string whole;
  for (uint64_t checksum = 0;;) {
    request.mutable_read_hidden()->set_offset(whole.size());
    const auto page = ask(request);
    if (page.checksum() == 0) {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      continue;
    }
    if (std::exchange(checksum, page.checksum()) != page.checksum() && !whole.empty()) {
      whole.clear();
      continue;
    }
    whole.reserve(page.whole_bytes());
    whole += page.bytes();
    if (whole.size() >= page.whole_bytes()) return parse<pb::HiddenKeys>(whole);
  }
}

uint64_t most_hidden_bytes(uint64_t node_memory_bytes) {
  return std::min<uint64_t>(node_memory_bytes / kMemoryPerHiddenByte, 32 << 20);
}

void check_hidden_bytes(uint64_t listed_bytes, uint64_t node_memory_bytes) {
  const uint64_t most_bytes = most_hidden_bytes(node_memory_bytes);
  if (listed_bytes <= most_bytes) return;
  fail(Fault::kBadInput,
       "the takedowns in force on a table may list {} on this cluster, with {} bytes more for each key, so "
       "nothing was added; name prefixes, lift others, or drop the keys with `merge --remove`",
       format_size(most_bytes), HiddenKeys::kBytesPerKey);
}

}  // namespace prefixsort
