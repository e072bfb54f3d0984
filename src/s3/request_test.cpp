#include "s3/request.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace prefixsort {
namespace {

S3Settings settings_of(HttpFields variables) {
  return S3Settings::read([&](const char* name) { return variables[name]; });
}

// The example "GET Object" of the S3 reference, under "Signature Calculations for the Authorization Header".
TEST(S3RequestTest, SignsAsTheReferenceDoes) {
  const S3Settings settings =
      settings_of({{"AWS_ACCESS_KEY_ID", "AKIAIOSFODNN7EXAMPLE"},
                   {"AWS_SECRET_ACCESS_KEY", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}});
  const S3Request request{"GET", {"examplebucket", "test.txt"}, {}, {{"range", "bytes=0-9"}}};
  const HttpFields headers =
      request.signed_headers(settings, {.authority = "examplebucket.s3.amazonaws.com"}, 1'369'353'600);
  EXPECT_TRUE(headers.at("authorization")
                  .ends_with("Signature=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41"));
}

TEST(S3SettingsTest, FindsTheEndpoint) {
  const S3Settings aws = settings_of({{"AWS_DEFAULT_REGION", "eu-west-1"}});
  EXPECT_EQ(aws.endpoint_of("crawl").host, "crawl.s3.eu-west-1.amazonaws.com");
  EXPECT_EQ(aws.endpoint_of("crawl").path, "");
  EXPECT_EQ(aws.endpoint_of("a.org").host, "s3.eu-west-1.amazonaws.com");
  EXPECT_EQ(aws.endpoint_of("a.org").path, "/a.org");
  const S3Endpoint own =
      settings_of({{"AWS_ENDPOINT_URL", "https://other"}, {"AWS_ENDPOINT_URL_S3", "http://[::1]:9000/"}})
          .endpoint_of("crawl");
  EXPECT_EQ(std::tie(own.tls, own.host, own.port, own.authority, own.path),
            std::tuple(false, "::1", "9000", "[::1]:9000", "/crawl"));
  EXPECT_THROW(settings_of({{"AWS_ENDPOINT_URL", "minio:9000"}}).endpoint_of("crawl"), Error);
  EXPECT_THROW(settings_of({{"AWS_ACCESS_KEY_ID", "alone"}}), Error);
}

}  // namespace
}  // namespace prefixsort
