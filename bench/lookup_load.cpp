// Load generator for prefixsort's HTTP look-ups on a table of CDXJ lines. It checks every answer.
//
//   lookup_load lines=SORTED hosts=IP:PORT,... token=FILE [NAME=VALUE...]
//
//   lines=     the sorted lines, from which URLs are drawn: Zipf, with ranks scattered over the table
//   expect=    the sorted lines that should be visible now (default: lines)
//   mode=      keys (prefix look-up), cdx (url= with closest), open (empty bounds, so only the leader
//              works), or print (write count= prefixes to stdout, for rocks_peer)
//   rate=      requests a second, open loop, timed from when each was due (default 0: closed loop)
//   clients=32 seconds=5 timeout=40 table=t zipf=0.99 misses=0.3 seed=1
//   ca=        a CA file; turns TLS on
//   trace=     a file for one line a request: due (s), latency (ms), status, host
//
// It prints one line of JSON, and exits 1 after a wrong answer. Status 0 is a broken connection or a timeout.

#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <csignal>
#include <deque>
#include <fstream>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

using Clock = std::chrono::steady_clock;
using std::string, std::string_view;
constexpr auto npos = string::npos;

[[noreturn]] void die(const string& why) {
  fprintf(stderr, "lookup_load: %s\n", why.c_str());
  exit(2);
}

std::map<string, string> options;
string text(const string& name, const string& usual = "") {
  return options.contains(name) ? options[name] : usual;
}
double number(const string& name, double usual) {
  return options.contains(name) ? std::stod(options[name]) : usual;
}

std::vector<string_view> split(string_view all, char separator) {
  std::vector<string_view> parts;
  while (!all.empty()) {
    parts.push_back(all.substr(0, all.find(separator)));
    all.remove_prefix(std::min(all.size(), parts.back().size() + 1));
  }
  return parts;
}

std::vector<string_view> map_lines(const string& path) {
  const int file = open(path.c_str(), O_RDONLY);
  if (file < 0) die("cannot open '" + path + "'");
  const size_t size = lseek(file, 0, SEEK_END);
  void* bytes = mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, file, 0);
  if (bytes == MAP_FAILED) die("cannot map " + path);
  return split({static_cast<char*>(bytes), size}, '\n');
}

uint64_t mix(uint64_t x) {
  x = (x + 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 29) * 0x94d049bb133111eb;
  return x ^ x >> 32;
}

// The nth look-up depends only on n and the seed.
class Traffic {
 public:
  explicit Traffic(const std::vector<string_view>& lines) {
    for (const string_view line : lines) {
      const string_view surt = line.substr(0, line.find(' '));
      if (is_canonical(surt) && (surts_.empty() || surts_.back() != surt)) surts_.push_back(surt);
    }
    if (surts_.empty()) die("no line starts with a SURT");
    for (size_t i = surts_.size(); i > 1; --i) std::swap(surts_[i - 1], surts_[mix(i) % i]);
    const double exponent = number("zipf", 0.99);
    double sum = 0;
    for (size_t rank = 1; rank <= surts_.size(); ++rank) weights_.push_back(sum += std::pow(rank, -exponent));
  }

  // A miss lies beside a stored URL, and is never repeated.
  string surt(uint64_t n) const {
    const uint64_t dice = mix(mix(n) + seed_);
    const size_t rank = std::ranges::lower_bound(weights_, unit(dice) * weights_.back()) - weights_.begin();
    return string(surts_[rank]) + (unit(mix(dice)) < misses_ ? "-zq" + std::to_string(n) : "");
  }

 private:
  static double unit(uint64_t dice) { return (dice >> 11) * 0x1p-53; }
  // Those that are surely the SURT of the URL that they spell.
  static bool is_canonical(string_view surt) {
    return surt.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789,)/.-_") == npos &&
           surt.find(")/") != npos && (!surt.ends_with('/') || surt.ends_with(")/")) &&
           surt.find(",www") == npos && surt.find("//") == npos;
  }

  std::vector<string_view> surts_;
  std::vector<double> weights_;
  const uint64_t seed_ = number("seed", 1);
  const double misses_ = number("misses", 0.3);
};

string url_of(string_view surt) {
  const size_t end = surt.find(')');
  string host;
  for (const string_view label : split(surt.substr(0, end), ','))
    host.insert(0, string(label) + (host.empty() ? "" : "."));
  return "https://" + host + string(surt.substr(end + 1));
}

constexpr string_view kClosest = "20250520120000";

// Fields that are out of range are clamped, as in pywb.
time_t seconds_of(string_view stamp) {
  using namespace std::chrono;
  const auto field = [&](size_t at, int least, int most) {
    return std::clamp(std::stoi(string(stamp.substr(at, 2))), least, most);
  };
  tm parts{.tm_sec = field(12, 0, 59),
           .tm_min = field(10, 0, 59),
           .tm_hour = field(8, 0, 23),
           .tm_mon = field(4, 1, 12) - 1,
           .tm_year = std::stoi(string(stamp.substr(0, 4))) - 1900};
  const unsigned days{(year(parts.tm_year + 1900) / (parts.tm_mon + 1) / last).day()};
  parts.tm_mday = field(6, 1, static_cast<int>(days));
  return timegm(&parts);
}

bool is_right(const string& body, const string& prefix, const std::vector<string_view>& visible,
              bool by_closeness) {
  std::vector<string_view> got = split(body, '\n');
  if (by_closeness && got.size() > 1) {
    const auto distance = [](string_view line) {
      return std::abs(seconds_of(line.substr(line.find(' ') + 1)) - seconds_of(kClosest));
    };
    if (!std::ranges::is_sorted(got, {}, distance)) return false;
    std::ranges::sort(got);
  }
  const auto first = std::ranges::lower_bound(visible, prefix);
  const auto last =
      std::find_if(first, visible.end(), [&](string_view line) { return !line.starts_with(prefix); });
  return std::equal(first, last, got.begin(), got.end());
}

class Connection {
 public:
  Connection(const sockaddr_in& address, SSL_CTX* tls, time_t timeout)
      : socket_(socket(AF_INET, SOCK_STREAM, 0)) {
    const int on = 1;
    const timeval limit{timeout, 0};
    setsockopt(socket_, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    for (const int which : {SO_RCVTIMEO, SO_SNDTIMEO})
      setsockopt(socket_, SOL_SOCKET, which, &limit, sizeof limit);
    is_open_ = connect(socket_, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
    if (!is_open_ || !tls) return;
    SSL_set_fd(ssl_ = SSL_new(tls), socket_);
    is_open_ = SSL_connect(ssl_) == 1;
  }
  ~Connection() {
    SSL_free(ssl_);
    close(socket_);
  }

  // The server closes a connection that has been idle for 10 s.
  bool is_reusable() const { return is_open_ && Clock::now() - used_ < std::chrono::seconds(5); }

  int ask(const string& request, string& body) {
    const int status = is_open_ ? exchange(request, body) : 0;
    if (status == 0) is_open_ = false;
    used_ = Clock::now();
    return status;
  }

 private:
  int exchange(const string& request, string& body) {
    const ssize_t size = request.size();
    if ((ssl_ ? SSL_write(ssl_, request.data(), size) : write(socket_, request.data(), size)) != size)
      return 0;
    string head;
    if (!take_until("\r\n\r\n", head)) return 0;
    for (char& letter : head) letter = tolower(letter);
    if (head.find("connection: close") != npos) is_open_ = false;
    const int status = std::stoi(head.substr(9));
    body.clear();
    if (const size_t at = head.find("content-length: "); at != npos)
      return take(std::stoul(head.substr(at + 16)), body) ? status : 0;
    for (string line; take_until("\r\n", line);) {
      const size_t chunk = strtoul(line.c_str(), nullptr, 16);
      if (!take(chunk, body) || !take_until("\r\n", line)) break;
      if (chunk == 0) return status;
    }
    return 0;
  }

  bool fill() {
    char piece[16 << 10];
    const ssize_t size = ssl_ ? SSL_read(ssl_, piece, sizeof piece) : read(socket_, piece, sizeof piece);
    if (size > 0) input_.append(piece, size);
    return size > 0;
  }

  bool take(size_t size, string& out) {
    while (input_.size() < size)
      if (!fill()) return false;
    out.append(input_, 0, size);
    input_.erase(0, size);
    return true;
  }

  bool take_until(string_view end, string& out) {
    while (input_.find(end) == npos)
      if (!fill()) return false;
    out.clear();
    return take(input_.find(end) + end.size(), out);
  }

  int socket_;
  SSL* ssl_ = nullptr;
  bool is_open_;
  Clock::time_point used_;
  string input_;
};

// One node, and the idle connections to it.
class Host {
 public:
  Host(string_view name, SSL_CTX* tls) : tls_(tls) {
    const auto parts = split(name, ':');
    if (parts.size() != 2 || inet_pton(AF_INET, string(parts[0]).c_str(), &address_.sin_addr) != 1)
      die("hosts must be IP:PORT");
    address_.sin_port = htons(std::stoi(string(parts[1])));
  }

  int ask(const string& request, string& body) {
    std::unique_ptr<Connection> connection;
    std::unique_lock lock(mutex_);
    for (; !connection && !idle_.empty(); idle_.pop_back())
      if (idle_.back()->is_reusable()) connection = std::move(idle_.back());
    lock.unlock();
    if (!connection) connection = std::make_unique<Connection>(address_, tls_, timeout_);
    const int status = connection->ask(request, body);
    lock.lock();
    if (connection->is_reusable()) idle_.push_back(std::move(connection));
    return status;
  }

 private:
  sockaddr_in address_{.sin_family = AF_INET};
  SSL_CTX* tls_;
  const time_t timeout_ = number("timeout", 40);
  std::mutex mutex_;
  std::vector<std::unique_ptr<Connection>> idle_;
};

struct Sample {
  double due_s, ms;
  int status;
  size_t host, bytes;
  bool wrong;
};

SSL_CTX* make_tls() {
  if (text("ca").empty()) return nullptr;
  SSL_CTX* tls = SSL_CTX_new(TLS_client_method());
  if (SSL_CTX_load_verify_locations(tls, text("ca").c_str(), nullptr) != 1) die("cannot read the CA file");
  SSL_CTX_set_verify(tls, SSL_VERIFY_PEER, nullptr);
  return tls;
}

int report(std::vector<Sample> all, double seconds) {
  if (all.empty()) die("no request was made");
  if (std::ofstream trace{text("trace")}) {
    std::ranges::sort(all, {}, &Sample::due_s);
    for (const Sample& s : all) trace << s.due_s << ' ' << s.ms << ' ' << s.status << ' ' << s.host << '\n';
  }
  std::ranges::sort(all, {}, &Sample::ms);
  size_t failed = 0, wrong = 0, empty = 0, bytes = 0;
  for (const Sample& s : all)
    failed += s.status != 200, wrong += s.wrong, empty += s.bytes == 0, bytes += s.bytes;
  const auto ms = [&](double share) { return all[share * (all.size() - 1)].ms; };
  printf(
      "{\"requests\":%zu,\"per_s\":%.0f,\"failed\":%zu,\"wrong\":%zu,\"empty\":%.2f,\"bytes\":%zu,"
      "\"p50\":%.2f,\"p99\":%.2f,\"p999\":%.2f,\"max\":%.1f}\n",
      all.size(), all.size() / seconds, failed, wrong, 1.0 * empty / all.size(), bytes / all.size(), ms(0.5),
      ms(0.99), ms(0.999), ms(1));
  return wrong > 0;
}

int main(int count, char** words) {
  signal(SIGPIPE, SIG_IGN);
  for (const string word : std::vector(words + 1, words + count)) {
    if (word.find('=') == npos) die("arguments are NAME=VALUE; see the head of lookup_load.cpp");
    options[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
  }
  const auto lines = map_lines(text("lines"));
  const auto visible = options.contains("expect") ? map_lines(text("expect")) : lines;
  const Traffic traffic(lines);
  const string mode = text("mode", "keys");
  if (mode == "print") {
    for (uint64_t n = 0, end = number("count", 1e6); n < end; ++n) printf("%s \n", traffic.surt(n).c_str());
    return 0;
  }

  std::deque<Host> hosts;
  SSL_CTX* tls = make_tls();
  for (const string names = text("hosts"); const string_view name : split(names, ','))
    hosts.emplace_back(name, tls);
  string token;
  if (hosts.empty() || !(std::ifstream(text("token")) >> token)) die("give hosts= and token=");
  const string head = "GET /v1/tables/" + text("table", "t");
  const string tail = " HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer " + token + "\r\n\r\n";
  const auto request_for = [&](const string& surt) {
    if (mode == "cdx")
      return head + "/cdx?url=" + url_of(surt) + "&closest=" + string(kClosest) + "&sort=closest" + tail;
    return head + (mode == "open" ? "/keys?from=" + surt + "&to=" + surt : "/keys?prefix=" + surt + "%20") +
           tail;
  };

  const double rate = number("rate", 0), seconds = number("seconds", 5);
  std::vector<std::vector<Sample>> samples(number("clients", 32));
  std::atomic<uint64_t> next = 0;
  fprintf(stderr, "started\n");
  const auto start = Clock::now();
  const auto now_s = [&] { return std::chrono::duration<double>(Clock::now() - start).count(); };
  const auto run_client = [&](std::vector<Sample>& mine) {
    for (string body;;) {
      const uint64_t n = next++;
      const string surt = traffic.surt(n), request = request_for(surt);
      const double due_s = rate > 0 ? n / rate : now_s();
      if (due_s >= seconds) return;
      if (rate > 0) std::this_thread::sleep_until(start + std::chrono::duration<double>(due_s));
      const int status = hosts[n % hosts.size()].ask(request, body);
      const double ms = 1000 * (now_s() - due_s);
      const bool wrong =
          status == 200 &&
          !(mode == "open" ? body.empty() : is_right(body, surt + ' ', visible, mode == "cdx"));
      if (static std::atomic<int> shown; (wrong || status != 200) && shown++ < 3)
        fprintf(stderr, "%s %d for %s: %.200s\n", wrong ? "WRONG" : "failed", status, surt.c_str(),
                status ? body.c_str() : "");
      mine.push_back({due_s, ms, status, n % hosts.size(), body.size(), wrong});
    }
  };
  std::vector<std::thread> clients;
  for (auto& mine : samples) clients.emplace_back(run_client, std::ref(mine));
  for (auto& client : clients) client.join();

  std::vector<Sample> all;
  for (const auto& mine : samples) all.insert(all.end(), mine.begin(), mine.end());
  return report(std::move(all), now_s());
}
