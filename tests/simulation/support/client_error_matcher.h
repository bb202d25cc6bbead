#pragma once

#include <gmock/gmock.h>
#include <neap/client.h>

namespace neap {

/// Matches a callable that throws a ClientError with `code` and with `text` in its message.
inline auto throws_client_error(ClientError::Code code, const std::string& text = "") {
  return testing::Throws<ClientError>(testing::AllOf(testing::Property(&ClientError::get_code, code),
                                                     testing::Property(&ClientError::what, testing::HasSubstr(text))));
}

}  // namespace neap
