module fortran_state
  implicit none
  integer :: call_count = 0
end module
